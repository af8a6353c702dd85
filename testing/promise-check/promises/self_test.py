"""Tests the check itself, with no cluster."""
import asyncio, random, tempfile, unittest
import checks, cluster, deck, doctored, judges, known, lanes, load, report, results
from known import ISOLATED, SHORT_OF_CPU, SLOW_START
from scopes import task_scope


def result_of(*entries):
    return results.judge([checks.Verdict([{"t": "begin", "t0": 0}, *entries])])


def start(node, time):
    return {"t": "start", "who": node, "t0": time}


def played(name):
    return {"t": "played", "name": name, "t0": 0, "t1": 1}


class Checks(unittest.TestCase):
    def test_each_lie_is_noticed(self):
        self.assertEqual([], list(doctored.failures()))

    def test_only_comparisons_are_counted(self):
        call = {"s": "s", "via": "java", "t0": 1, "t1": 2, "r": "unknown", "exp": None}
        tested = result_of(call | {"t": "append", "a": 1, "n": 1}, call | {"t": "change", "op": "truncate", "amount": 1},
                           call | {"t": "tail", "from": 0, "opened": 1, "got": [], "r": "closed", "slow": True})["tested"]
        self.assertEqual([0, 0, 0], [tested[promise] for promise in (7, 21, 82)])


class Promises(unittest.TestCase):
    def test_the_numbers_have_no_gap(self):
        self.assertEqual(list(range(1, 351)), list(judges.read_promises()))

    def test_the_named_tests_exist(self):
        self.assertEqual([], judges.missing_tests(judges.read_promises()))


class Dealing(unittest.TestCase):
    def setUp(self):
        self.queue = deck.Queue(self.enterContext(tempfile.TemporaryDirectory()))

    def test_every_episode_has_a_time(self):
        self.assertEqual(set(deck.EPISODES), set(deck.SECONDS))

    def test_each_episode_is_dealt_once_and_the_longest_first(self):
        self.queue.fill(deck.longest_first(deck.select("all"), seed=1))
        dealt = [name for name, _ in iter(lambda: self.queue.take("all"), None)]
        self.assertEqual(sorted(deck.EPISODES), sorted(dealt))
        self.assertEqual(max(deck.SECONDS.values()) // deck.SHUFFLED_WITHIN_SECONDS, deck.SECONDS[dealt[0]] // deck.SHUFFLED_WITHIN_SECONDS)

    def test_one_that_missed_its_moment_is_dealt_only_once_more(self):
        self.queue.fill(["calm"])
        self.assertEqual([("calm", 0), True, ("calm", 1), False, None], [self.queue.take("all"), self.queue.deal_again("calm"), self.queue.take("all"), self.queue.deal_again("calm"), self.queue.take("all")])
        self.assertEqual(["calm"], self.queue.expected())

    def test_lanes_follow_the_cores_and_the_memory(self):
        for cores, gib, sizes in ((32, 120, [5, 5, 5, 5, 6, 3, 3]), (10, 120, [5, 5]), (10, 16, [10]), (2, 4, [2])):
            divided = lanes.divide(list(range(cores)), gib)
            self.assertEqual(sizes, [len(lane.cores) for lane in divided])
            self.assertEqual(list(range(cores)), sorted(core for lane in divided for core in lane.cores))


class ExitCode(unittest.TestCase):
    def test_it_is_0_only_if_every_episode_was_played_and_nothing_new_broke(self):
        clean, failed = result_of(played("calm")), {"t": "finding", "promise": 1, "held": False, "text": "lost", "t0": 1}
        for code, other in ((0, result_of(played("storm"))), (1, result_of(played("storm"), failed)), (1, result_of(failed)), (2, result_of()), (2, None),
                            (2, result_of(played("storm"), {"t": "harness", "t0": 1, "text": "a driver ended"}))):
            self.assertEqual(code, report.exit_code({"a": clean, "b": other}, ["calm", "storm"]))


class KnownCases(unittest.TestCase):
    """Three nodes started at 0, and the load at 10. Whatever fails does so at 100."""

    CALL = {"t": "read", "s": "s", "via": "n1", "from": 0, "limit": 1, "back": False, "ev": [], "r": "ok", "t0": 100, "t1": 104}
    BUSY = [{"t": "cores", "idle": 0, "t0": time, "t1": time + 1} for time in range(100, 110)]

    def issues(self, *entries):
        began = [{"t": "load", "t0": 10}, *(start(node, 0) for node in ("n1", "n2", "n3"))]
        return {failure["known"] for failure in result_of(*began, *entries)["failures"]}

    def test_each_names_an_entry_of_the_manual(self):
        with open(f"{judges.TOP}/docs/known-issues.md") as file:
            self.assertLessEqual({f"### {title}\n" for title, _ in known.CASES}, set(file))

    def test_a_late_answer_is_known_only_from_a_cold_node_or_within_4_s_on_saturated_cores(self):
        for issue, entries in ((None, [self.CALL]), (SLOW_START, [self.CALL, start("n1", 71)]), (None, [self.CALL, start("n1", 69)]), (None, [self.CALL, start("n2", 99)]),
                               (SHORT_OF_CPU, [self.CALL, *self.BUSY]), (None, [self.CALL | {"t1": 105}, *self.BUSY])):
            self.assertEqual({issue}, self.issues(*entries))

    def test_a_wait_is_known_only_after_a_start_of_most_nodes_or_one_on_saturated_cores(self):
        waited = self.CALL | {"via": "java"}, {"t": "window", "name": "", "promise": 28, "t0": 99, "t1": 110, "changes": [], "down": [], "streams": ["s"]}
        for issue, entries in ((None, self.BUSY), (None, [start("n2", 90)]), (SLOW_START, [start("n2", 90), *self.BUSY]),
                               (SLOW_START, [start("n2", 90), start("n3", 81)]), (None, [start("n2", 90), start("n3", 79)])):
            self.assertEqual({issue}, self.issues(*waited, *entries))

    def test_an_ended_grpc_call_is_known_only_from_a_node_that_was_cut_off(self):
        ended = self.CALL | {"api": "grpc", "r": "unknown", "wire": "broken", "why": "14 UNAVAILABLE"}
        for issue, harms, healed in ((ISOLATED, ["n2", "n3"], 90), (None, ["n2"], 90), (None, ["n2", "n3"], 88)):
            self.assertEqual({issue}, self.issues(ended, *({"t": "filter", "who": "n1", "harms": each, "t0": time, "t1": time} for each, time in ((harms, 70), ([], healed)))))

    def test_a_late_wave_or_an_unhealthy_cluster_is_known_only_beside_slow_nodes_on_saturated_cores(self):
        def unhealthy(readiness, waiting=0):
            streams = {"waiting": waiting, "unknown": 0, "unreachable": 0, "lost": 0}
            return f"the cluster is not healthy 90 s after the fault: { {'streams': streams, 'nodes': {'n1': ('up', readiness)}, 'registry': {'r1': True}} }"
        slow = ": they need a node that is slow: n1"
        for issue, text in ((SHORT_OF_CPU, unhealthy("backlogged")), (None, unhealthy("backlogged", waiting=1)), (None, unhealthy("ready")), (None, unhealthy("unproven")),
                            (SHORT_OF_CPU, f"a wave did not end in 60 s{slow}"), (None, "a wave did not end in 60 s"), (None, f"a wave is stuck{slow}")):
            failed = {"t": "finding", "promise": 31, "held": False, "text": text, "t0": 200}
            self.assertEqual(({issue}, {None}), (self.issues(failed, {"t": "cores", "idle": 0, "t0": 100, "t1": 200}), self.issues(failed)))

    def test_a_wrong_answer_is_never_known(self):
        self.assertIn(None, self.issues(self.CALL | {"ev": [[0, 64, 1]]}, start("n1", 99), *self.BUSY))


class BrokenOffEpisode(unittest.IsolatedAsyncioTestCase):
    async def test_its_tasks_end_and_its_unanswered_append_is_recorded(self):
        c, recorded = cluster.Cluster(self.enterContext(tempfile.TemporaryDirectory()), 0), []
        c.file.close()
        c.record, clients = lambda **entry: recorded.append(entry), load.Load(c, random.Random(1), 0, 0)
        clients.call = lambda *words, grpc: asyncio.Event().wait()
        with self.assertRaises(cluster.SetUpFailed):
            async with task_scope(only_on_failure=True):
                sending, background = asyncio.ensure_future(clients.send(clients.new("s", count=1), "java")), clients.spawn(asyncio.sleep(60))
                await asyncio.sleep(0)
                raise cluster.SetUpFailed()
        self.assertEqual((True, False), (sending.cancelled(), background.done()))
        later = {"t": "read", "s": "s", "via": "java", "from": 0, "limit": 9, "back": False, "r": "ok", "ev": [[0, 64, 1]], "t0": cluster.now(), "t1": cluster.now()}
        self.assertEqual([], result_of(*recorded, later)["failures"])
        self.assertNotEqual([], result_of(later)["failures"])


def run():
    return 0 if unittest.main(__name__, argv=["self-test"], exit=False, warnings="ignore").result.wasSuccessful() else 1
