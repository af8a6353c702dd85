"""Holds a record against the promises. A carve-out excuses nothing.

Every event is unique and every answer names positions, so there is no search: it builds the one sequence that all answers claim, and looks for a contradiction.
"""
import bisect, collections, itertools, json
from indexes import INFINITE, Highest, Spans, Times
from waits import Circumstances, is_forced

PROMPT = 3.0    # seconds that stand for "about a second at worst" (21, 28, 29, 44, 45)
SLACK = 0.3     # added to each documented time, for the clients' own scheduling
CLOCK_SLACK = 0.1  # seconds by which an event's time may miss its append
TIME_TAKEN_OVER_SECONDS = 30  # guarantees.md: a leader repeats the stream's latest time if that is ahead of its clock by no more
PLACE_IS_GONE = "nobody can tell whether"  # in the message of an "unknown" that no retry will change
ALSO_JUDGES = {"api": 57, "set": 104, "batch": 164, "typescript": 168}  # an entry with such a field came over gRPC, from a set of tails, in a batch, or through that client
ALSO_JUDGES_MARKS = {*ALSO_JUDGES, "saved"}
SIGNS_OF_LOSS = (1, 11, 14, 15, 16, 25, 26, 43)
FAILED = {"refused", "unknown", "deleted", "lost"}
ALLOWED = {"append": FAILED | {"ok", "conflict"}, "read": FAILED | {"ok", "no_such_stream"}, "change": FAILED | {"ok", "conflict", "wrong_epoch"}, "describe": FAILED | {"ok", "no_such_stream"},
           "tail": FAILED | {"closed", "broken"}, "meta": FAILED | {"ok", "conflict"}, "at": FAILED | {"ok"}, "saved": FAILED | {"ok"}}
MAYBE = ("ok", "unknown", "other")
NEVER = 10_000_000  # A limit above this takes nothing, so it can make each change of limits unique.


def place(expected):
    """The position that a condition names, if it names one."""
    return expected if isinstance(expected, int) else None


def is_idle_removal(call):
    """Whether the removal of a default was told that there is none."""
    return call["r"] == "invalid" and "prefix" in call and not call["amount"]


def brief(entry):
    def short(name, value):
        if not isinstance(value, list):
            return value
        events = [event for _, batch in value for event in batch] if name == "got" else value
        return f"{len(events)} events" + (f" at {events[0][0]}..{events[-1][0]}" if events else "") if name in ("ev", "got", "unconfirmed") else value
    return json.dumps({name: round(value, 3) if isinstance(value, float) else short(name, value) for name, value in entry.items() if value is not None})


class Verdict:
    def __init__(self, entries, outer=None):
        """The record of a second cluster takes its episodes from the `outer` one."""
        self.outer = outer
        self.tested, self.broken, self.slowest = collections.Counter(), collections.defaultdict(list), collections.defaultdict(float)
        self.kinds, streams = collections.defaultdict(list), collections.defaultdict(list)
        for entry in entries:
            self.kinds[entry["t"]].append(entry)
            if "s" in entry:
                streams[entry["s"]].append(entry)
        self.began = self.kinds["begin"][0]["t0"] if self.kinds["begin"] else 0
        self.absences = collections.defaultdict(list)
        for absence in self.kinds["absent"]:
            self.absences[absence["who"]].append((absence["t0"], absence["t1"]))
        for finding in self.kinds["finding"]:
            self.hold(finding["promise"], finding["held"], finding["text"], at=finding["t0"])
        for wait in self.kinds["wait"]:
            self.hold(wait["promise"], is_forced(Circumstances(**wait["circumstances"])), f"{wait['text']}, and no such wait is forced", wait)
        for e in self.kinds["left out"]:  # A wave leaves out a lost stream, which may have been recovered by the time that it is read.
            self.hold(41, any(e["stream"] in recovery["streams"] and recovery["t0"] < e["t1"] and e["t0"] < recovery["t1"] for recovery in self.kinds["recovery"]), e["text"], at=e["t1"])
        self.wall = self.kinds["begin"][0].get("wall", 0) if self.kinds["begin"] else 0
        self.clock_errors = self.find_clock_errors()
        self.downtime = Spans(span for who, spans in self.absences.items() if who.startswith("n") for span in spans)
        self.away, self.stalls = {who: Spans(spans) for who, spans in self.absences.items()}, Spans((e["t0"], e["t1"]) for e in self.kinds["stall"])
        self.streams = streams
        self.check_defaults()
        self.check_listings()
        for e in self.kinds["heads"]:
            self.hold(107, e["ordered"] or e["r"] in ("refused", "unknown"), "heads did not answer each stream in order", e)
        for name, history in streams.items():
            Stream(self, name, history).check()
        self.check_trials()
        for beside in self.kinds["tested"]:
            self.tested.update({int(promise): count for promise, count in beside["counts"].items()})

    def find_clock_errors(self):
        """From when, until when and by how many seconds a node's clock was wrong."""
        errors, until = [], {}
        for e in sorted(self.kinds["clock"], key=lambda e: -e["t0"]):
            if e["seconds"] and e["who"].startswith("n"):
                errors.append((e["t0"], until.get(e["who"], INFINITE) + CLOCK_SLACK, e["seconds"]))
            until[e["who"]] = e["t0"]
        return errors

    def check_trials(self):
        """A fault that must lose nothing is judged by the answers that followed it. If no read did, it shows nothing."""
        last_read = max((e["t0"] for e in self.kinds["read"] if e["r"] == "ok"), default=-INFINITE)
        last_loss = max((time for promise in SIGNS_OF_LOSS for _, _, time, _ in self.broken.get(promise, ())), default=-INFINITE)
        for trial in self.kinds["trial"]:
            if trial["t0"] < last_read:
                self.hold(trial["promise"], last_loss < trial["t0"], "an answer after this fault showed a loss, though a later fault may have caused it", trial)

    def check_defaults(self):
        """The defaults are one register, whose version rises with each change."""
        calls = self.kinds["defaults"]
        versions, states, winners = Highest((e["t1"], e["version"]) for e in calls if e["version"] is not None), {}, {}
        changes = collections.defaultdict(list)
        for e in calls:
            self.hold(35, e["r"] in ("ok", "wrong_version", "refused", "unknown") or is_idle_removal(e), f"a request about defaults got '{e['r']}'", e)
            if "prefix" in e and e["r"] in MAYBE:
                changes[e["exp"]].append(e)
            if e["version"] is not None:
                self.hold((25, 111), e["version"] >= versions.before(e["t0"]), "the version of the defaults went back", e)
            if e["r"] == "wrong_version":
                self.hold(111, e["version"] != e["exp"], "a conflict of defaults names the version that was expected", e)
            elif e["r"] == "ok" and "prefix" in e:
                self.hold((74, 111), e["exp"] >= versions.before(e["t0"]), "defaults were changed on a condition that did not hold", e)
                if e["version"] > e["exp"]:
                    self.hold((74, 111), winners.setdefault(e["exp"], e) is e, "two changes of defaults that expected one version both succeeded", e, winners[e["exp"]])
            elif e["r"] == "ok":
                self.hold((25, 111), states.setdefault(e["version"], e)["all"] == e["all"], "one version of the defaults has two contents", e, states[e["version"]])
        self.defaults, possible, began = [], [{}], 0  # for each version: from when, until when, and the contents that it can have had
        for version in range(versions.before(INFINITE) + 2):
            if version in states:
                self.hold((25, 74, 111), states[version]["all"] in possible, "the defaults are not what the changes that can have been made leave", states[version])
                possible = [states[version]["all"]]
            self.defaults.append((began, versions.first_above(version), possible))
            made = [winners[version]] if version in winners else changes[version]
            if version < versions.before(INFINITE):
                self.hold((74, 111), made, "the defaults changed though every change of that version was told that it had no effect", {"version": version}, at=versions.first_above(version))
            began = min((e["t0"] for e in made), default=INFINITE)
            possible = [{p: v for p, v in (old | {e["prefix"]: e["amount"]}).items() if v} for old in possible[:50] for e in made]
        for e in filter(is_idle_removal, calls):
            self.hold(35, any(e["prefix"] not in state for t0, t1, states in self.defaults if t0 < e["t1"] and t1 > e["t0"] for state in states), "the removal of a default that exists was called invalid", e)

    def check_listings(self):
        names, lives = sorted(self.streams), {}
        for name, history in self.streams.items():
            lives[name] = (min((e["t1"] for e in history if e["t"] == "append" and e["r"] == "ok"), default=INFINITE),
                           min((e["t0"] for e in history if e.get("op") == "for_good" and e["r"] in MAYBE), default=INFINITE),
                           min((e["t1"] for e in history if e["r"] == "deleted" or (e.get("op") == "for_good" and e["r"] == "ok")), default=INFINITE))
        for e in self.kinds["list"]:
            listed, shown = set(e["names"]), e | {"names": len(e["names"])}
            self.hold(108, e["names"] == sorted(listed), "a listing is out of order, or repeats a name", shown)
            for name in itertools.takewhile(lambda name: name.startswith(e["prefix"]), names[bisect.bisect_left(names, e["prefix"]):]):
                born, doomed, over = lives[name]
                if (name in listed and over < e["t0"]) or (name not in listed and born < e["t0"] and doomed > e["t1"]):
                    self.hold(108, False, "a listing has a stream that is deleted for good" if name in listed else "a listing lacks a stream", shown, {"stream": name})

    def hold(self, promises, held, what, *evidence, at=None):
        promises = promises if isinstance(promises, tuple) else (promises,)
        first = evidence[0] if evidence else {}
        if not first.keys().isdisjoint(ALSO_JUDGES_MARKS):
            promises = {*promises, *first.get("saved", ()), *(also for mark, also in ALSO_JUDGES.items() if mark in first)}
        for promise in promises:
            self.tested[promise] += 1
            if not held:
                time = at or evidence[0]["t0"]
                episode = next((e["name"] for e in reversed((self.outer or self).kinds["episode"]) if e["t0"] <= time), "start")
                self.broken[promise].append((episode, what, time, evidence))
        return held

    def absent(self, via, t0, t1):
        return via in self.away and self.away[via].meet(t0, t1)

    def took(self, t0, t1):
        """The time between, less any for which the clients themselves stood still."""
        return t1 - t0 - (t1 - t0 > 1 and self.stalls.within(t0, t1))


class Stream:
    def __init__(self, verdict, name, history):
        self.verdict, self.hold, self.name, self.history = verdict, verdict.hold, name, history
        self.appends, self.reads, self.changes, self.tails, self.records = ([e for e in history if e["t"] == kind] for kind in ("append", "read", "change", "tail", "describe"))
        self.sets, self.copies, self.searches = ([e for e in history if e["t"] == kind] for kind in ("meta", "saved", "at"))
        self.windows = [w for w in verdict.kinds["window"] if name in w["streams"]]
        self.attempts = collections.defaultdict(list)
        for append in self.appends:
            self.attempts[append["a"]].append(append)

    def check(self):
        for step in (self.build_sequence, self.build_bounds, self.check_appends, self.check_reads, self.check_changes, self.check_tails, self.check_records, self.check_answers,
                     self.check_times, self.check_searches, self.check_existence, self.check_limits, self.check_metadata, self.check_copies):
            step()

    def shown(self):
        """Each run of events that a reader was given, with the time."""
        yield from ((read["t1"], read["ev"], read) for read in self.reads + self.copies if read["r"] == "ok")
        yield from ((time, events, tail) for tail in self.tails for time, events in tail["got"])

    def build_sequence(self):
        self.at, self.place, self.base, self.since, stamps = {}, {}, {}, {}, {}
        for a, attempts in self.attempts.items():
            self.since[a] = min((e["t0"] for e in attempts if e["r"] in ("ok", "unknown", "other")), default=INFINITE)
        acknowledged = [(e["t1"], [(e["first"] + k, e["a"] * 64 + k, None) for k in range(e["n"])], e) for e in self.appends if e["r"] == "ok" and not e.get("mixed")]
        for time, events, entry in sorted([*acknowledged, *self.shown()], key=lambda claim: claim[0]):
            for position, key, stamp in events:
                if stamp is not None and stamps.setdefault((position, key), stamp) != stamp:
                    self.hold(18, False, "an event's time changed", entry)
                first = self.at.get(position)
                if first and first[0] == key:
                    continue
                if key // 64 not in self.attempts or key % 64 >= self.attempts[key // 64][0]["n"]:
                    self.hold(15, False, "an event was shown that nobody wrote to this stream", entry)
                    continue
                if first:
                    acks = (first[1]["t"] == "append") + (entry["t"] == "append")
                    self.hold(((15,), (1,), (1, 11))[acks] if first[1]["t"] == "append" or not acks else (15, 11), False, "one position held two different events", entry, first[1], {"position": position})
                    continue
                self.at[position] = key, entry
                self.hold(7, self.since[key // 64] < time, "an append was stored though every attempt so far had been told that it was not", entry, *self.attempts[key // 64][:3])
                if key in self.place:
                    self.hold(8, False, "one event is at two positions", entry, self.at[self.place[key]][1], {"positions": [self.place[key], position]}, *self.attempts[key // 64][:3])
                    continue
                self.place[key] = position
                self.hold(4, self.base.setdefault(key // 64, position - key % 64) == position - key % 64, "the events of one append are not adjacent", entry)
        self.verdict.tested.update({1: len(acknowledged), 11: len(acknowledged), 15: len(stamps), 18: len(stamps)})
        self.stamps = {position: stamp for (position, _), stamp in stamps.items()}
        self.inside = {base + k for a, base in self.base.items() for k in range(1, self.attempts[a][0]["n"])}

    def build_bounds(self):
        """How long the stream must and can have been at any time, and how much must and can have been deleted."""
        ends = [(e["t1"], e["next"]) for e in self.appends + self.changes if "next" in e]
        ends += [(time, max(events)[0] + 1) for time, events, _ in self.shown() if events]
        ends += [(tail["opened"], tail["start"]) for tail in self.tails if tail["from"] is None and "start" in tail]
        self.length = Highest(ends)
        sent = sorted((self.since[a], base) for a, base in self.base.items())
        self.sent_times, self.sent_bases = [t for t, _ in sent], list(itertools.accumulate((b for _, b in reversed(sent)), min))[::-1]
        offered = sorted((since, self.attempts[a][0]["n"]) for a, since in self.since.items())
        self.offered = Highest(zip((t for t, _ in offered), itertools.accumulate(n for _, n in offered)))
        self.kept = [e for e in self.changes if "first" in e and e["r"] in ("ok", "wrong_epoch")]
        self.absent = [e for e in self.appends + self.changes + self.reads if (e["r"] == "no_such_stream" and "api" in e) or (e["r"] == "conflict" and (e["exp"] == "stream_exists" or ("api" in e and not e["next"])))]
        done = [e for e in self.changes if e["r"] == "ok" and e["op"] not in ("get", "head")]
        floors = [(e["t1"], e["first"]) for e in self.kept]
        floors += [(e["t1"], e["ev"][0][0]) for e in self.reads if e["r"] == "ok" and e["ev"] and not e["back"] and "time" not in e and e["ev"][0][0] > e["from"]]
        floors += [(e["t1"], place(e.get("exp")) or self.length.before(e["t0"])) for e in done if e["op"] == "delete"]
        floors += [(e["t1"], self.length.before(e["t0"])) for e in self.absent]
        floors += [(e["t1"], e["first"]) for e in self.appends if e["r"] == "ok" and e["exp"] == "no_stream"]
        floors += [(e["t1"], e["amount"][2]) for e in self.sets if e["r"] == "ok" and "m" in e]
        floors += [tuple(skip) for tail in self.tails for skip in tail.get("skips", ())]

        # Each change of limits, with when it can first and last have been made. The attempts of one set of metadata are one change.
        self.limits, attempts = [e for e in self.changes if e["op"] == "limit" and e["r"] in MAYBE], collections.defaultdict(list)
        for e in self.sets:
            if "m" in e and e["r"] in MAYBE:
                attempts[e["m"]].append(e)
        for same in attempts.values():
            answered = [e["t1"] for e in same if e["r"] == "ok"]
            self.limits.append(same[0] | {"t0": min(e["t0"] for e in same), "t1": min(answered, default=max(e["t1"] for e in same)), "r": "ok" if answered else "unknown"})
        self.limits.sort(key=lambda e: e["t0"])
        self.may_apply, self.must_apply = [], []
        for index, e in enumerate(self.limits):
            until = min((later["t1"] for later in self.limits[index:index + 200] if later["r"] == "ok" and later["t0"] > e["t1"]), default=INFINITE)
            self.may_apply.append((e["t0"], until, *e["amount"][:2]))
            rival = min((other["t0"] for other in self.limits[max(0, index - 200):index + 2] if other is not e and other["t1"] > e["t0"]), default=INFINITE)
            if e["r"] == "ok" and rival > e["t1"]:
                self.must_apply.append((e["t1"], rival, *e["amount"][:2]))
                if 0 < e["amount"][1] and rival < INFINITE:
                    floors.append((rival, self.length.before(rival) - e["amount"][1]))
        if self.name.startswith("xdfl"):
            self.may_apply = [(0, INFINITE, 0, 3)]
        self.applying_until = list(itertools.accumulate((until for _, until, _, _ in self.may_apply), max))
        self.floor = Highest(floors)

        self.cuts = [(e, e["amount"] if e["op"] == "truncate" else self.longest(e["t1"] + (e["r"] != "ok")) if place(e["exp"]) is None else e["exp"])
                     for e in self.changes if e["r"] in MAYBE and e["op"] in ("truncate", "delete", "for_good")] + [(e, e["amount"][2]) for e in self.limits]
        settling = sorted((e for e in done if "first" in e), key=lambda e: e["t0"])

        def shut_out(e, amount):
            """A change that ended "unknown" takes no more than the next one that was answered shows as taken (82)."""
            index = bisect.bisect_right(settling, e["t1"], key=lambda later: later["t0"])
            return min(amount, settling[index]["first"]) if e["r"] != "ok" and index < len(settling) else amount
        self.fixed_reach = Highest([*((e["t0"], shut_out(e, amount)) for e, amount in self.cuts), *((until, self.taken(until, *limits)) for _, until, *limits in self.may_apply if until < INFINITE)])
        self.for_good = [e for e in self.changes if e["r"] in MAYBE and e["op"] == "for_good"]

    def taken(self, time, age, count):
        """The most that these limits can have taken by then. An event is no older than the first attempt to send it."""
        return max(self.longest(time) - count if count else 0, self.longest(time - age) if age else 0)

    def longest(self, time):
        index = bisect.bisect_right(self.sent_times, time)
        return self.sent_bases[index] if index < len(self.sent_bases) else self.offered.before(time)

    def reach(self, time):
        """Deletions that had been asked for by then can have taken the positions below this."""
        most, index = self.fixed_reach.before(time), bisect.bisect_left(self.may_apply, (time,))
        while index and self.applying_until[index - 1] >= time:
            index -= 1
            most = max(most, self.taken(min(time, self.may_apply[index][1]), *self.may_apply[index][2:]))
        return most

    def may_be_gone(self, position, time):
        """A deletion can have taken it by then, and no later read shows it."""
        return self.reach(time) > position and not any(event[0] <= position for read in self.reads if read["r"] == "ok" and read["t0"] > time for event in read["ev"])

    def true_end(self, promise, end, entry, t1=None):
        self.hold(promise, end >= self.length.before(entry["t0"]), "an answer shows the stream shorter than an earlier one did", entry, {"known_length": self.length.before(entry["t0"])})
        self.hold(promise, end <= self.longest(t1 or entry["t1"]), "an answer shows a length that the stream did not have by then", entry)
        self.hold(4, end not in self.inside, "an answer shows the stream ending inside an append", entry)

    def check_appends(self):
        for a, attempts in self.attempts.items():
            base, expected, began = self.base.get(a), place(attempts[0]["exp"]), min(e["t0"] for e in attempts)
            if base is not None and self.since[a] < INFINITE:
                self.hold(3, base >= self.length.before(self.since[a]), "an append is ahead of an event that was known before it was sent", attempts[0], {"stored_at": base})
            if expected is not None:
                self.hold(5, base in (None, expected), "an append was stored elsewhere than it expected", attempts[0], {"stored_at": base})
            for e in attempts:
                retry = 8 if e["t1"] - began <= 120 else 9
                if e.get("mixed"):
                    self.hold(10, e["r"] != "ok", "an append that shares only some ids with a recent one was acknowledged", e)
                elif e["r"] == "ok":
                    self.hold(4, e["next"] - e["first"] == e["n"], "an acknowledgement has the wrong length", e)
                    if expected is not None:
                        self.hold(5, e["first"] == expected, "an append was acknowledged elsewhere than it expected", e)
                    if len(attempts) > 1 and base is not None:
                        self.hold(retry, e["first"] == base, "a retry did not get the first answer", e, *attempts[:3])
                elif e["r"] == "conflict":
                    self.hold(6, e["exp"] not in (None, e["next"]), "a conflict names the position that was expected", e)
                    if e["next"] or "api" not in e:
                        self.true_end(6, e["next"], e)
                    if base is not None:
                        self.hold(retry, max(e["next"], self.length.before(e["t0"])) <= base, "the retry of a stored append was told of a conflict with itself", e, *attempts[:3])
                        if not any(other["r"] == "unknown" or (other["r"] in MAYBE and other["t1"] > e["t0"]) for other in attempts):
                            self.hold(7, max(e["next"], self.length.before(e["t0"])) > base, "an append was stored after its last attempt had been told of a conflict", e, *attempts[:3])
                elif self.since[a] == INFINITE:
                    self.hold(7, base is None, "an append was stored though every attempt was told that it was not", e)
                elif base is not None and expected is not None and e["r"] == "unknown" and e["t0"] > self.length.first_above(base):
                    self.hold(9, PLACE_IS_GONE not in e.get("why", "") or self.may_be_gone(base, e["t1"]), "the retry of an append that was still stored was not recognised", e, attempts[0])
        winners = collections.defaultdict(dict)
        for e in self.appends:
            if e["r"] == "ok" and place(e["exp"]) is not None:
                winners[e["exp"]][e["a"]] = e
        for won in winners.values():
            self.hold(5, len(won) == 1, "two appends that expected one position both succeeded", *won.values())

    def check_reads(self):
        for read in self.reads:
            known, start = self.length.before(read["t0"]), read["from"]
            if read["r"] == "no_such_stream" and "api" not in read:
                self.hold((16, 13), known == 0, "a stream with acknowledged events was said not to exist", read)
            if read["r"] != "ok":
                continue
            positions, reach, step = [e[0] for e in read["ev"]], self.reach(read["t1"]), -1 if read["back"] else 1
            short, missing = len(positions) < read["limit"] and not read.get("more"), 51 if self.cuts else 14
            self.hold(14, len(positions) <= read["limit"] and all(b - a == step for a, b in zip(positions, positions[1:])), "a read has a gap, or is too long", read)
            if positions:
                self.hold(14, start is None or (positions[0] - start) * step >= 0, "a read starts outside what was asked for", read)
                self.not_deleted(min(positions), read)
            if "time" in read:
                continue
            if not read["back"]:
                if positions and positions[0] > start:
                    self.hold((missing, 54) if self.cuts else missing, positions[0] <= reach, "a read skips events that nobody deleted", read, {"deleted_at_most": reach})
                end = positions[-1] + 1 if positions else max(start, reach)
                if short and not (positions and reach > end):
                    self.hold((16, 17), end >= known, "a read misses events that were known before it began", read, {"known_length": known})
                    if positions:
                        self.hold(4, end not in self.inside, "an answer shows the stream ending inside an append", read)
            elif positions:
                if start is None or positions[0] < start:
                    self.true_end(16, positions[0] + 1, read)
                if short:
                    self.hold((17, missing), positions[-1] <= reach, "a backward read stops above events that nobody deleted", read, {"deleted_at_most": reach})
            else:
                self.hold((16, 17), min(known, INFINITE if start is None else start + 1) <= reach, "a backward read is empty though events were known", read, {"known_length": known})

    def not_deleted(self, position, entry):
        if floor := self.floor.before(entry["t0"]):
            self.hold(50, position >= floor, "deleted events were shown again", entry, {"deleted_below": floor})
        index = bisect.bisect_left(self.must_apply, (entry["t0"],))
        for _, until, age, count in self.must_apply[max(0, index - 2):index]:
            time = min(until, entry["t0"])
            if 0 < count < NEVER:
                self.hold(51, position >= self.length.before(time) - count, "more than max_count events were shown", entry, {"count": count})
            if 0 < age < NEVER:
                stored = self.length.first_above(position)
                unmeasured = self.verdict.downtime.within(stored, time)
                self.hold(51, time - stored <= age + 1 + SLACK + unmeasured, "an event outlived its age limit by over a second and the time for which a node was down", entry, {"age": age, "lived": round(time - stored, 2) if stored < time else 0, "down": round(unmeasured, 2)})

    def check_changes(self):
        for e in self.changes:
            if e["r"] == "conflict":
                self.hold(52, e["exp"] not in (None, e["next"]), "a conflict names the position that was expected", e)
                if e["next"] or "api" not in e:
                    self.true_end(52, e["next"], e)
            if e["r"] == "ok" and place(e["exp"]) is not None:
                self.true_end(52, e["exp"], e)
        for e in self.kept:
            self.true_end(107 if e["op"] == "head" else 54, e["next"], e)
            self.hold((51, 52) if e["exp"] is not None else 51, e["first"] <= min(e["next"], self.reach(e["t1"])), "more was deleted than anyone asked for", e, {"deleted_at_most": self.reach(e["t1"])})
            self.not_deleted(e["first"], e)
            if e["r"] == "ok" and e["op"] not in ("get", "head"):
                least = e["amount"] if e["op"] == "truncate" else e["amount"][2] if e["op"] == "limit" else e["next"] if e["exp"] is not None else self.length.before(e["t0"])
                self.hold(50, e["first"] >= least, "a deletion was answered, and kept what it was to take", e)
        for e, amount in self.cuts:
            if e["r"] == "unknown" and not self.may_apply:
                shown = self.floor.first_above(amount - 1)
                if shown < INFINITE and not any(other is not e and cut >= amount and other["t0"] < shown for other, cut in self.cuts):
                    late = [later for later in self.kept if later["t0"] > e["t1"] and later["first"] < amount and later["r"] == "ok" and later["op"] not in ("get", "head")]
                    self.hold((51, 82), not late, "a deletion that ended unknown took effect after a later change had been answered without it", e, *late[-1:])
        deleted = [e for e in self.history if e["r"] == "deleted"]
        for e in deleted:
            self.hold(53, any(order["t0"] < e["t1"] for order in self.for_good), "'deleted' is said of a stream that nobody deleted for good", e)
        if over := min((e["t1"] for e in deleted + [e for e in self.for_good if e["r"] == "ok"]), default=None):
            longest = self.length.before(INFINITE)
            self.hold(52, not self.for_good or any(place(e["exp"]) in (None, longest) for e in self.for_good), "a stream was deleted for good though it did not end where that expected", *self.for_good[:3], {"length": longest})
            for e in self.appends + self.reads + self.tails + self.changes:
                served = e.get("got") if e["t"] == "tail" else e["r"] in ("ok", "conflict", "no_such_stream", "wrong_epoch") and (e["t"] != "append" or e["r"] != "ok" or self.since[e["a"]] > over)
                if e["t0"] > over:
                    self.hold(53, not served, "a stream that was deleted for good was served", e)
                elif e["t"] == "tail" and not e.get("slow") and not self.verdict.absent(e["via"], over, e["t1"]):
                    self.hold((53, 21), self.verdict.took(over, e["t1"]) < e.get("deadline", 10) + PROMPT, "a tail outlived the deletion of its stream", e, {"deleted_at": over}, at=over)

    def check_tails(self):
        for tail in self.tails:
            position, verdict = tail["from"], self.verdict
            self.hold(135, tail.get("caught", 0) <= 1, "a subscription said twice that it had caught up", tail) if "api" in tail else None
            if tail["opened"] is None:
                if not tail.get("slow") and not verdict.absent(tail["via"], tail["t0"], tail["t1"]):
                    self.hold(21, verdict.took(tail["t0"], tail["t1"]) < tail.get("deadline", 10) + PROMPT, "a tail was neither opened nor ended", tail)
                continue
            if position is None:
                if (position := tail.get("start")) is None:
                    continue
                if "time" not in tail:
                    self.true_end(20, position, tail, tail["opened"] + 0.05)
            also = (104, 106) if tail.get("slow") else (104,) if "set" in tail else ()
            for time, events in tail["got"]:
                self.silence(tail, position, time)
                for got, _, _ in events:
                    if got != position:
                        self.hold((19, *also), position < got <= self.reach(time), "a tail repeats events, or skips some that nobody deleted", tail, {"expected": position, "got": got}, at=time)
                        if tail["via"] == "java":
                            self.hold(138, got in (tail["start"], *(to for _, to in tail.get("skips", ()))), "a Java tail skipped events with no onSkip", tail, at=time)
                    position = got + 1
                verdict.tested.update(dict.fromkeys((19, *also), len(events)))
            if tail["got"]:
                self.not_deleted(tail["got"][0][1][0][0], tail)
            self.silence(tail, position, tail["t1"])
            if "told" in tail:
                self.check_told(tail)
            for began, ended in [*tail.get("idle", []), *([(tail["heard"], tail["t1"])] if "heard" in tail else [])]:
                if ended - began > 14 and not verdict.absent(tail["via"], began, ended):
                    self.hold(22, verdict.took(began, ended) < 15 + PROMPT, "an idle SSE tail got no comment", tail, {"seconds": round(ended - began, 1)}, at=ended)

    def check_told(self, tail):
        """A tail that asked for truncations. One that has been given an event from after a truncation was in touch, and so must hear of that."""
        for time, first in tail["told"]:
            self.hold((51, 163), first <= self.reach(time), "a tail was told of a truncation that nobody asked for", tail, at=time)
            self.hold((50, 163), all(events[0][0] >= first for at, events in tail["got"] if at > time), "a tail was given events after it was told that they had gone", tail, at=time)
        settled = [events[-1][0] for at, events in tail["got"] if at < tail["t1"] - PROMPT]
        if settled and not tail["slow"]:
            cuts = [e["amount"] for e in self.changes if e["op"] == "truncate" and e["r"] == "ok" and self.longest(e["t1"]) <= settled[-1]]
            self.hold(163, max(cuts, default=0) <= max((first for _, first in tail["told"]), default=0), "a tail was not told of a truncation", tail, {"truncated_before": max(cuts, default=0)})

    def silence(self, tail, position, until):
        waited = until - max(tail["opened"], self.length.first_above(position))
        if tail.get("slow") or waited < 0:
            return
        if waited < 0.5:  # within every limit below
            return self.verdict.tested.update([21])
        owed = max(tail["opened"], self.length.first_above(max(position, self.reach(until))))
        if owed > until or self.verdict.absent(tail["via"], owed, until):
            return
        seconds = self.verdict.took(owed, until)
        self.hold(21, seconds < tail.get("deadline", 10) + PROMPT, "a tail owed an event for longer than its deadline, and was not ended", tail, {"position": position, "seconds": round(seconds, 1)}, at=owed)
        for w in self.windows:
            if seconds > 0.5 and tail["via"] not in w["down"] and (seconds_in := self.verdict.took(max(owed, w["t0"]), min(until, w["t1"]))) > 0:
                self.verdict.slowest["tail", w["name"]] = max(self.verdict.slowest["tail", w["name"]], seconds_in)
                self.hold(21, seconds_in < PROMPT, f"a tail owed an event for over {PROMPT} s while its stream had a majority", tail, {"position": position, "seconds": round(seconds_in, 1)}, at=max(owed, w["t0"]))

    def check_records(self):
        records = [e for e in self.records if e["r"] == "ok"]
        epochs, lists = Highest((e["t1"], e["epoch"]) for e in records + self.kept if "epoch" in e), {}
        for e in self.records:
            if e["r"] == "no_such_stream":
                self.hold((43, 25), epochs.before(e["t0"]) <= 1 and not self.length.before(e["t0"]), "the registry has forgotten a stream", e)
        for e in records:
            self.hold((43, 25), e["epoch"] >= epochs.before(e["t0"]), "a stream's epoch went back", e)
            first = lists.setdefault(e["epoch"], e)
            self.hold(43, (first["nodes"], first["factor"], first["next"]) == (e["nodes"], e["factor"], e["next"]), "one epoch has two node lists", e, first)

    def check_times(self):
        """An event's time is what some node's clock showed between its sending and its first sight, or else that of the event before it, if that is a little ahead."""
        verdict, stamps, by_wrong_clock = self.verdict, self.stamps, set()
        for position, stamp in sorted(stamps.items()) if verdict.wall else ():
            if position not in self.at:
                continue
            sent, known = self.since[self.at[position][0] // 64], self.length.first_above(position)
            errors = [seconds for t0, t1, seconds in verdict.clock_errors if t0 < known and sent < t1]
            repeats = stamps.get(position - 1, stamp) == stamp and any(t0 < known for t0, _, _ in verdict.clock_errors)
            fitting = [seconds for seconds in (0, *errors) if sent - CLOCK_SLACK < stamp / 1000 - verdict.wall - seconds < known + CLOCK_SLACK + TIME_TAKEN_OVER_SECONDS * repeats]
            if any(fitting) or stamp / 1000 - verdict.wall > known + CLOCK_SLACK:
                by_wrong_clock.add(position)
            may_fall = position in by_wrong_clock or position - 1 in by_wrong_clock
            self.hold(18, fitting and (may_fall or stamp >= stamps.get(position - 1, 0)), "an event's time is not what a node's clock showed during its append", self.at[position][1],
                      {"position": position, "after_sending": stamp / 1000 - verdict.wall - sent, "after_previous": stamp - stamps.get(position - 1, 0)})

    def check_searches(self):
        searches = [e for e in self.reads + self.searches + self.tails if "time" in e and ("start" in e or e["r"] == "ok")]
        stamps, times = self.stamps, searches and Times(self.stamps)
        for e in searches:
            time, known, reach = e["time"], self.length.before(e["t0"]), self.reach(e["t1"])
            start = e["start"] if "start" in e else e["ev"][0][0] if e["ev"] else None
            if e.get("back"):
                self.hold(109, start is None or stamps[start] <= time, "a backward read from a time starts at a later event", e)
                self.hold(109, times.extremes(reach if start is None else max(reach, start + 1), known)[0] > time, "a backward read from a time leaves out an event that is not later", e)
                continue
            self.hold(109, times.extremes(reach, known if start is None else start)[1] < time, "a start from a time leaves out an event that is not earlier", e)
            if start is not None and stamps.get(start, INFINITE) < time:
                self.hold(109, e["t"] != "read" and start >= known, f"a {e['t']} from a time starts at an earlier event", e, {"earlier_by_millis": time - stamps[start]})

    def check_existence(self):
        """To gRPC, and to "stream exists", a stream exists while it has an event that no deletion has taken."""
        for e in self.absent:
            self.hold(6 if e["r"] == "conflict" else 16, self.reach(e["t1"]) >= self.length.before(e["t0"]), "a stream with events that nobody deleted was said not to exist", e)
        if self.may_apply:
            return
        for e in self.appends:
            if e["exp"] == "no_stream" and len(self.attempts[e["a"]]) == 1:
                self.hold(57, "is past the expected position" not in e.get("why", ""), "a first attempt that expected no stream ended unknown where a conflict was due", e)
        emptied, winners = {e["first"]: e for e in self.kept if e["first"] == e["next"]}, {}
        for a, base in self.base.items():
            e = self.attempts[a][0]
            if e["exp"] == "stream_exists":
                deletion = emptied.get(base)
                raced = deletion and any(d["op"] == "delete" and d["exp"] is None and "api" not in d and d["t0"] < self.length.first_above(base) and cut >= base for d, cut in self.cuts)
                self.hold((57, 136), base > self.floor.before(self.since[a]) and (not deletion or raced), "an append that expected the stream to exist was stored in a deleted one", e, deletion or {})
            elif e["exp"] == "no_stream":
                self.hold((5, 57), base <= self.reach(self.length.first_above(base)), "an append that expected no stream was stored after events that nobody deleted", e)
        for e in self.changes:
            if e["r"] == "ok" and (e["op"] == "for_good" or (e["exp"] == "stream_exists" and "first" in e)):
                key = "for good" if e["op"] == "for_good" else e["first"]
                self.hold(82, winners.setdefault(key, e) is e, "two deletions that expected the stream to exist took the same events", e, winners[key])

    def check_limits(self):
        kept = sorted((e for e in self.kept if "epoch" in e and e["op"] != "for_good" and (e["epoch"] > 1 or e["next"])), key=lambda e: e["epoch"])
        epochs, by_epoch, replaced, winners = Highest((e["t1"], e["epoch"]) for e in kept), {}, set(), {}
        setters, settling = collections.defaultdict(list), [e for e in kept if e["r"] == "ok" and e["op"] != "get"]
        for e in self.limits:
            setters[tuple(e["amount"][:2])].append(e)
        previous = None
        for e in kept:
            limits = e["age"], e["count"]
            self.hold((43, 54), e["epoch"] >= epochs.before(e["t0"]), "a stream's retention was shown from an earlier epoch than before", e)
            first = by_epoch.setdefault(e["epoch"], e)
            self.hold((43, 54), (first["age"], first["count"]) == limits, "one epoch has two sets of limits", e, first)
            self.hold(51, not e["count"] or e["next"] - e["first"] <= e["count"], "more than max_count events are kept", e)
            if e["r"] == "wrong_epoch":
                self.hold(111, e["epoch"] != e["in"], "wrong_epoch names the epoch that was expected", e)
            elif e["op"] == "limit":
                self.hold(54, list(limits) == e["amount"][:2], "a change of limits was answered with other limits", e)
                if e["in"]:
                    self.hold(111, e["epoch"] > e["in"] >= epochs.before(e["t0"]), "limits were changed though the stream had left the epoch that was expected", e)
                    self.hold(111, winners.setdefault(e["in"], e) is e, "two changes that expected one epoch both succeeded", e, winners[e["in"]])
                    self.hold(111, not (between := [d for d in settling if e["in"] < d["epoch"] < e["epoch"] and d["op"] == "limit"]), "limits were changed though another change had followed the epoch that was expected", e, *between)
            if self.name.startswith("xdfl"):
                self.check_default(e)
            elif previous != limits:
                made = [s for s in setters[limits] if s["t0"] < e["t1"]]
                self.hold((7, 51), made or (limits == (0, 0) and previous is None), "limits are in force that nobody set, or whose change was told that it had no effect", e)
                if len(setters[limits]) == 1 and limits != (0, 0):
                    self.hold(82, limits not in replaced, "one call set its limits twice", e, *made)
                    shut = [d for d in settling if made and d["t0"] > made[0]["t1"] and d["epoch"] < e["epoch"]]
                    self.hold(82, not shut, "limits came into force after a later change had been answered", e, *made, *shut[:1])
                replaced.add(previous)
            previous = limits
            index = bisect.bisect_left(self.must_apply, (e["t0"],))
            if index and e["t1"] < self.must_apply[index - 1][1]:
                self.hold((54, 134) if self.sets else 54, self.must_apply[index - 1][2:] == limits, "limits that were set are not in force", e, {"set": self.must_apply[index - 1][2:]})

    def check_default(self, e):
        began, existed = min(each["t0"] for each in self.history if each["t"] != "saved"), self.length.first_above(0)
        possible = [next((state[prefix] for prefix in sorted(state, reverse=True) if self.name.startswith(prefix)), [0, 0])
                    for t0, t1, states in self.verdict.defaults if t0 < existed and t1 > began for state in states]
        self.hold(110, [e["age"], e["count"]] in possible, "a stream does not have the default limits of the time of its creation", e, {"possible": possible[:5]}, *self.history[:3])
        self.first_default = getattr(self, "first_default", e)
        self.hold(110, self.first_default["age"] == e["age"], "a stream's default limits changed", e, self.first_default)

    def check_metadata(self):
        """Metadata is a stream of its own, of which only the last event can be read."""
        sent, at, placed = {}, {}, {}
        for e in sorted(self.sets, key=lambda e: e["t0"]):
            if "m" in e and e["r"] in MAYBE:
                sent.setdefault(e["m"], e)
        doomed = min((e["t0"] for e in self.for_good), default=INFINITE)
        answers = [e for e in self.sets + self.copies if "rev" in e]
        revisions = Highest((e["t1"], e["rev"] + 1) for e in answers)

        def added(e, m):
            """Each change of limits through another API can repeat a set under a further revision, which a get shows and the set's own answer does not."""
            if "amount" in e or m not in sent:
                return 0
            return sum(d["t"] == "change" and d["t0"] < e["t1"] and (d["r"] != "ok" or d["t1"] > sent[m]["t0"]) for d in self.limits)
        for e in answers:
            m, promises = e.get("got", e.get("m")), (134, 25) if e["t"] != "saved" else (169,) if e["via"] == "standby" else (87, 90)
            if "amount" not in e or e["r"] == "conflict":
                self.hold(promises, e["rev"] + 1 >= revisions.before(e["t0"]) or (e["rev"] < 0 and doomed < e["t1"]), "metadata was shown from before a set that was known", e)
            if e["r"] == "ok" and e["rev"] >= 0:
                if self.hold((7, 134), m in sent and sent[m]["t0"] < e["t1"], "metadata is in force whose set was told that it had no effect", e):
                    self.hold(134, (sent[m]["exp"] is None or 0 <= e["rev"] - sent[m]["exp"] <= added(e, m)) and e["rev"] >= revisions.before(sent[m]["t0"]), "a set of metadata got a revision that it cannot have", e, sent[m])
                self.hold(134, at.setdefault(e["rev"], (m, e))[0] == m, "one revision of metadata has two contents", e, at[e["rev"]][1])
                self.hold((8, 134), -added(placed.setdefault(m, e), m) <= e["rev"] - placed[m]["rev"] <= added(e, m), "one set of metadata has two revisions", e, placed[m])
        for e in answers:
            if e["r"] == "conflict":
                # A stream that has only limits names the revision at which a get shows those.
                by_limits = e.get("limits_alone") and e["exp"] == 0 and any(d["t"] == "change" and d["t0"] < e["t1"] for d in self.limits)
                self.hold((6, 134), (by_limits or e["exp"] not in (None, e["rev"] + 1)) and e["m"] not in placed, "a set of metadata was told of a conflict that is not true", e)

    def check_copies(self):
        """A stream as a restored backup or an export has it. Its times are those of the command that saved it."""
        for e in self.copies:
            promises, known, events = {"backup": (87, 88, 90), "export": (95,), "salvage": (93,), "standby": (169, 273)}[e["via"]], self.length.before(e["t0"]), e.get("ev", []) + e.get("unconfirmed", [])
            if e["r"] != "ok":
                continue
            over = min((d["t1"] for d in self.for_good if d["r"] == "ok"), default=INFINITE)
            self.hold((*promises, 53), over > e["t0"] or (e["via"] == "export" and not events), f"a stream that was deleted for good is in the {e['via']}", e)
            first, end = (events[0][0], events[-1][0] + 1) if events else (e.get("next", known),) * 2
            reach = max(self.reach(e["t1"]), self.taken(e["read"], e["age"], 0) if e.get("age") else 0)
            self.hold((*promises, 14), [event[0] for event in events] == list(range(first, end)), f"a stream in the {e['via']} has a gap", e)
            self.hold(promises, end >= known, f"the {e['via']} lacks the last acknowledged events", e, {"known_length": known})
            self.hold(promises, first <= reach, f"the {e['via']} lacks events that nobody deleted", e, {"deleted_at_most": reach})
            for _, key, _ in e.get("unconfirmed", ()):
                self.hold((7, 93), self.since.get(key // 64, INFINITE) < e["t1"], "the salvage has an append that was told that it had no effect", e)
            last = self.attempts.get(events[-1][1] // 64) if events else None
            self.hold(4, not last or last[0]["n"] == events[-1][1] % 64 + 1, f"a stream in the {e['via']} ends inside an append", e)
            if events:
                self.not_deleted(first, e)
            if "age" in e and not self.name.startswith("xdfl"):
                possible = [(age, count) for t0, until, age, count in self.may_apply if t0 < e["t1"] and until > e["t0"]]
                possible += [(0, 0)] * all(s["r"] != "ok" or s["t1"] > e["t0"] for s in self.limits)
                self.hold(promises, (e["age"], e["count"]) in possible, "a restored stream has other limits than it had", e)
            elif "age" in e and end:
                self.check_default(e)

    def is_beyond_a_recovered_end(self, e):
        """Whether it is a tail that promise 83 tells "lost": it was given nothing, and began beyond what was known of a stream that had been recovered."""
        return (e["t"] == "tail" and not e["got"] and (e["from"] or 0) > self.length.before(e["t0"])
                and any(self.name in recovery["streams"] and recovery["t0"] < e["t1"] for recovery in self.verdict.kinds["recovery"]))

    def check_answers(self):
        verdict, moving = self.verdict, not self.name.startswith(("steady", "quiet", "keep"))
        for e in self.history:
            if "abandoned" in e:
                continue
            self.hold(35, (e["r"] in ALLOWED[e["t"]] or (e.get("mixed") and e["r"] == "invalid")) and not e.get("no_ids"), f"a valid {e['t']} got the answer '{e['r']}'", e)
            if e["r"] == "lost" and not self.is_beyond_a_recovered_end(e):
                self.hold(26, any(self.name in loss["streams"] and loss["t0"] < e["t1"] and e["t0"] < loss["t1"] for loss in verdict.kinds["loss"]),
                          "a stream was called lost though a majority of its disks was sound", e)
            if "api" in e and not verdict.absent(e["via"], e["t0"] - 0.1, e["t1"] + 0.5):
                self.hold(57, "broken" not in (e["r"], e.get("wire")), f"a running node broke off a gRPC {e['t']}", e)
                if e["t"] == "tail":
                    self.hold(57, e["r"] in ("closed", "broken", "deleted", "lost"), "a subscription ended though its own node ran", e)
            if e["t"] in ("tail", "saved"):
                continue
            if e["via"] != "java" and "api" not in e and not verdict.absent(e["via"], e["t0"] - 0.1, e["t1"] + 0.5):
                exchanges = itertools.pairwise([e["t0"], *e.get("resent", ()), e["t1"]])
                seconds, limit = max(verdict.took(*each) for each in exchanges), 10 if e["t"] == "change" and e["op"] != "head" else 2
                self.hold((34, 12) if moving and e["t"] == "append" else 34, seconds <= limit + SLACK, f"a running node took over {limit} s to answer an HTTP {e['t']}", e, {"seconds": round(seconds, 2)})
                self.hold(35, e.get("wire") not in ("broken", "unsent"), "a running node broke a connection", e)
            if e["t"] in ("append", "read"):
                for w in self.windows:
                    if w["t0"] < e["t0"] < w["t1"] and e["via"] not in w["down"] and not verdict.absent(e["via"], e["t0"] - 0.1, e["t1"] + 0.5):
                        self.served_promptly(e, w)

    def served_promptly(self, e, w):
        """The Java client hides errors and takes longer. HTTP gives up after 2 s, so there it is an error long after the fault that counts."""
        failed = e["r"] in ("refused", "unknown") and e["t1"] < w["t1"]
        if e["t"] == "append" and e["r"] == "unknown" and (e.get("mixed") or (e["exp"] or 0) > self.length.before(e["t0"])):
            failed = False  # guide/java.md: after an attempt in doubt, "invalid" and a conflict beyond the end are reported, promptly, as unknown
        seconds = self.verdict.took(e["t0"], min(e["t1"], w["t1"]))
        self.verdict.slowest["request", w["name"]] = max(self.verdict.slowest["request", w["name"]], seconds)
        waited = (failed or seconds > PROMPT) if e["via"] == "java" or "api" in e else failed and not any(e["t0"] - PROMPT < change < e["t1"] for change in w["changes"])
        self.hold(w["promise"], not waited, f"a stream with a majority up and connected did not serve {'the Java client' if e['via'] == 'java' else 'gRPC' if 'api' in e else 'HTTP'} within {PROMPT} s",
                  e, {"seconds": round(seconds, 2), "after_fault": round(e["t0"] - w["t0"], 2), "down": w["down"]})
