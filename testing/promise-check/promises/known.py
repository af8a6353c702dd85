"""The open bugs that a run is expected to meet. Each case names its entry of docs/known-issues.md, and holds only under that entry's conditions, as the record shows them.

No loss or wrong answer is ever known. Delete a case when its entry goes.
"""
import ast, bisect, collections
from checks import INFINITE, PROMPT, SLACK

Failure = collections.namedtuple("Failure", "promise episode what time entries")

SLOW_START = "A node is slow just after it starts"
SHORT_OF_CPU = "Nodes that are short of CPU answer in seconds"
ISOLATED = "An isolated node ends a whole gRPC BatchAppend"

COLD_SECONDS, AT_ONCE_SECONDS = 30, 10
SATURATED_IDLE_SHARE, SATURATED_ANSWER_SECONDS = 0.1, 4
CUT_OFF_LASTS_SECONDS = 15  # after the heal, until the node has found its peers and the Node.js client has missed its next ping
BEHIND = {("up", "backlogged"), ("up", "catching_up")}

# The first words of the failures in checks.py.
LATE_HTTP_ANSWER = "a running node took over"
WAIT_BESIDE_A_MAJORITY = "a stream with a majority up and connected did not serve", f"a tail owed an event for over {PROMPT} s while"
ENDED_GRPC_CALL = ("a running node broke off a gRPC", "a subscription ended though its own node ran")


def span_of(failure):
    """From when until when a caller waited."""
    call, details = failure.entries[:2]
    return (failure.time, failure.time + details["seconds"]) if call["t"] == "tail" else (call["t0"], call["t1"])


class Situation:
    """What the check itself did to a cluster, and how busy its cores were."""

    def __init__(self, verdict):
        kinds = verdict.kinds
        self.absences, self.cores = verdict.absences, (verdict.outer or verdict).kinds["cores"]
        self.nodes = {e["who"] for e in kinds["start"] if e["who"].startswith("n")}
        self.load_began = min((e["t0"] for e in kinds["load"]), default=INFINITE)
        self.starts = [(e["who"], e["t0"], min((t1 for _, t1 in verdict.absences.get(e["who"], ()) if t1 > e["t0"]), default=e["t0"])) for e in kinds["start"]]
        self.filters, until = [], {}
        for e in sorted(kinds["filter"], key=lambda e: -e["t0"]):
            self.filters.append((e["who"], e["harms"], e["t0"], until.get(e["who"], INFINITE)))
            until[e["who"]] = e["t1"]

    def is_cold(self, node, t0, t1):
        return self.load_is_new(t0) or any(who == node for who, _ in self.recent_starts(t0, t1))

    def load_is_new(self, time):
        """No node has compiled the code for its requests yet."""
        return time < self.load_began + COLD_SECONDS < INFINITE

    def recent_starts(self, t0, t1):
        return [(who, began) for who, began, served in self.starts if who in self.nodes and began < t1 and t0 < served + COLD_SECONDS]

    def most_started_at_once(self, t0, t1):
        starts = self.recent_starts(t0, t1)
        return any(2 * len({who for who, began in starts if 0 <= began - first < AT_ONCE_SECONDS}) > len(self.nodes) for _, first in starts)

    def is_saturated(self, t0, t1):
        seconds = self.cores[bisect.bisect_left(self.cores, t0, key=lambda e: e["t1"]):bisect.bisect_left(self.cores, t1, key=lambda e: e["t0"])]
        return bool(seconds) and sum(e["idle"] for e in seconds) < SATURATED_IDLE_SHARE * len(seconds)

    def was_cut_off(self, node, t0, t1):
        """So many peers were down or behind a filter that it cannot be sure of a majority of the nodes."""
        lost = {peer for peer in self.nodes - {node} if any(began < t1 and t0 < ended for began, ended in self.absences.get(peer, ()))}
        for who, harms, began, ended in self.filters:
            if began < t1 and t0 < ended:
                lost |= set(harms) if who == node else {who} if node in harms else set()
        return 2 * len(self.nodes - (lost - {node})) <= len(self.nodes)


def late_answer_of_a_cold_node(failure, situation):
    return failure.what.startswith(LATE_HTTP_ANSWER) and situation.is_cold(failure.entries[0]["via"], *span_of(failure))


def wait_beside_cold_nodes(failure, situation):
    """Most nodes have started at once, or one has and there is no core for it."""
    if not failure.what.startswith(WAIT_BESIDE_A_MAJORITY):
        return False
    t0, t1 = span_of(failure)
    return situation.load_is_new(t0) or situation.most_started_at_once(t0, t1) or (bool(situation.recent_starts(t0, t1)) and situation.is_saturated(t0, t1))


def late_answer_on_saturated_cores(failure, situation):
    return failure.what.startswith(LATE_HTTP_ANSWER) and failure.entries[1]["seconds"] <= SATURATED_ANSWER_SECONDS + SLACK and situation.is_saturated(*span_of(failure))


def late_wave_on_saturated_cores(failure, situation):
    """It names a slow node, or most nodes started within two minutes. If it never ends, that is another failure."""
    return (failure.what.startswith("a wave did not end in 60 s") and situation.is_saturated(failure.time - 60, failure.time)
            and ("a node that is slow" in failure.what or situation.most_started_at_once(failure.time - 120 + COLD_SECONDS, failure.time)))


def backlogged_on_saturated_cores(failure, situation):
    """Every server is up, and every stream serves. If the cluster never becomes healthy, that is another failure."""
    words, _, summary = failure.what.partition(": ")
    if words != "the cluster is not healthy 90 s after the fault" or "error" in (status := ast.literal_eval(summary)):
        return False
    nodes = set(status["nodes"].values())
    return (situation.is_saturated(failure.time - 90, failure.time) and all(status["registry"].values()) and bool(nodes & BEHIND) and nodes <= {*BEHIND, ("up", "ready")}
            and not any(status["streams"][kind] for kind in ("waiting", "unknown", "unreachable", "lost")))


def isolated_node_ends_calls(failure, situation):
    return (failure.what.startswith(ENDED_GRPC_CALL) and "unavailable" in (call := failure.entries[0]).get("why", "").lower()
            and situation.was_cut_off(call["via"], call["t1"] - CUT_OFF_LASTS_SECONDS, call["t1"]))


CASES = [(SLOW_START, late_answer_of_a_cold_node),
         (SLOW_START, wait_beside_cold_nodes),
         (SHORT_OF_CPU, late_answer_on_saturated_cores),
         (SHORT_OF_CPU, late_wave_on_saturated_cores),
         (SHORT_OF_CPU, backlogged_on_saturated_cores),
         (ISOLATED, isolated_node_ends_calls)]


def issue_of(failure, situation):
    """The title of its entry, or None if the failure is new."""
    return next((title for title, applies in CASES if applies(failure, situation)), None)
