"""Holds a record against the promises of PROMISES.md. It excuses nothing that the promise itself does not.

Every event is unique and every answer names positions, so there is no search: it builds the one sequence that all answers claim, and looks for a contradiction.
"""
import bisect, collections, itertools, json

PROMPT = 3.0    # seconds that stand for "about a second at worst" (21, 28, 29, 44, 45)
SLACK = 0.3     # added to each documented time, for the clients' own scheduling
PLACE_IS_GONE = "nobody can tell whether"  # in the message of an "unknown" that no retry will change
ALSO_JUDGES = {"api": 57, "saved": 87, "set": 93}  # an entry with such a field came over gRPC, out of a backup, or from a set of tails
INFINITE = float("inf")
ALLOWED = {"append": {"ok", "conflict", "refused", "unknown", "deleted", "lost"}, "read": {"ok", "no_such_stream", "refused", "unknown", "deleted", "lost"},
           "change": {"ok", "conflict", "refused", "unknown", "deleted", "lost"}, "describe": {"ok", "no_such_stream", "refused", "unknown", "deleted"},
           "tail": {"closed", "broken", "refused", "unknown", "deleted", "lost"}}


class Highest:
    """The highest value that anyone had been shown before a time."""

    def __init__(self, points):
        points = sorted(points)
        self.times, self.values = [t for t, _ in points], list(itertools.accumulate((v for _, v in points), max))

    def before(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.values[index - 1] if index else 0

    def first_above(self, value):
        index = bisect.bisect_right(self.values, value)
        return self.times[index] if index < len(self.times) else INFINITE


def brief(entry):
    def short(name, value):
        events = [event for _, batch in value for event in batch] if name == "got" else value
        return f"{len(events)} events" + (f" at {events[0][0]}..{events[-1][0]}" if events else "") if name in ("ev", "got") else value
    return json.dumps({name: round(value, 3) if isinstance(value, float) else short(name, value) for name, value in entry.items() if value is not None})


class Verdict:
    def __init__(self, entries):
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
        for beside in self.kinds["tested"]:
            self.tested.update({int(promise): count for promise, count in beside["counts"].items()})
        for name, history in streams.items():
            Stream(self, name, history).check()

    def hold(self, promises, held, what, *evidence, at=None):
        promises = promises if isinstance(promises, tuple) else (promises,)
        for promise in {*promises, *(also for mark, also in ALSO_JUDGES.items() if evidence and mark in evidence[0])}:
            self.tested[promise] += 1
            if not held:
                time = at or evidence[0]["t0"]
                episode = next((e["name"] for e in reversed(self.kinds["episode"]) if e["t0"] <= time), "start")
                self.broken[promise].append((episode, what, time, evidence))
        return held

    def absent(self, via, t0, t1):
        return any(began < t1 and t0 < ended for began, ended in self.absences.get(via, ()))

    def took(self, t0, t1):
        """The time between, less any for which the clients themselves stood still."""
        return t1 - t0 - (t1 - t0 > 1 and sum(max(0, min(t1, s["t1"]) - max(t0, s["t0"])) for s in self.kinds["stall"]))


class Stream:
    def __init__(self, verdict, name, history):
        self.verdict, self.hold, self.name, self.history = verdict, verdict.hold, name, history
        self.appends, self.reads, self.changes, self.tails, self.records = ([e for e in history if e["t"] == kind] for kind in ("append", "read", "change", "tail", "describe"))
        self.windows = [w for w in verdict.kinds["window"] if name in w["streams"]]
        self.attempts = collections.defaultdict(list)
        for append in self.appends:
            self.attempts[append["a"]].append(append)

    def check(self):
        for step in (self.build_sequence, self.build_bounds, self.check_appends, self.check_reads, self.check_changes, self.check_tails, self.check_records, self.check_answers):
            step()

    def shown(self):
        """Each run of events that a reader was given, with the time."""
        yield from ((read["t1"], read["ev"], read) for read in self.reads if read["r"] == "ok")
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
        self.inside = {base + k for a, base in self.base.items() for k in range(1, self.attempts[a][0]["n"])}

    def build_bounds(self):
        """How long the stream must and can have been at any time, and how much must and can have been deleted."""
        ends = [(e["t1"], e["next"]) for e in self.appends + self.changes if e["r"] in ("ok", "conflict")]
        ends += [(time, max(events)[0] + 1) for time, events, _ in self.shown() if events]
        ends += [(tail["opened"], tail["start"]) for tail in self.tails if tail["from"] is None and "start" in tail]
        self.length = Highest(ends)
        sent = sorted((self.since[a], base) for a, base in self.base.items())
        self.sent_times, self.sent_bases = [t for t, _ in sent], list(itertools.accumulate((b for _, b in reversed(sent)), min))[::-1]
        offered = sorted((since, self.attempts[a][0]["n"]) for a, since in self.since.items())
        self.offered = Highest(zip((t for t, _ in offered), itertools.accumulate(n for _, n in offered)))
        floors = [(e["t1"], e["first"]) for e in self.changes if e["r"] == "ok"]
        floors += [(e["t1"], e["ev"][0][0]) for e in self.reads if e["r"] == "ok" and e["ev"] and not e["back"] and e["ev"][0][0] > e["from"]]
        self.floor = Highest(floors)
        made = [e for e in self.changes if e["r"] in ("ok", "unknown") and e["op"] != "get"]
        self.for_good = [e for e in made if e["op"] == "for_good"]
        self.fixed_reach = Highest((e["t0"], e["amount"] if e["op"] == "truncate" else e["exp"] if e["exp"] is not None else self.longest(e["t1"]))
                                   for e in made if e["op"] != "count" and (e["op"] == "truncate" or e["exp"] is not None or e["r"] == "ok"))
        self.counts = [e for e in made if e["op"] == "count"]
        self.open_ended = [(e["t0"], INFINITE, 0) for e in made if e["op"] in ("delete", "for_good") and e["exp"] is None and e["r"] == "unknown"]
        self.open_ended += [(e["t0"], min((later["t1"] for later in self.counts if later["r"] == "ok" and later["t0"] > e["t1"]), default=INFINITE), e["amount"])
                            for e in self.counts if e["amount"]]

    def longest(self, time):
        index = bisect.bisect_right(self.sent_times, time)
        return self.sent_bases[index] if index < len(self.sent_bases) else self.offered.before(time)

    def reach(self, time):
        """Deletions that had been asked for by then can have taken the positions below this."""
        return max([self.fixed_reach.before(time), *(self.longest(min(time, until)) - kept for began, until, kept in self.open_ended if began < time)])

    def may_be_gone(self, position, time):
        """A deletion can have taken it by then, and no later read shows it."""
        return self.reach(time) > position and not any(event[0] <= position for read in self.reads if read["r"] == "ok" and read["t0"] > time for event in read["ev"])

    def true_end(self, promise, end, entry, t1=None):
        self.hold(promise, end >= self.length.before(entry["t0"]), "an answer shows the stream shorter than an earlier one did", entry, {"known_length": self.length.before(entry["t0"])})
        self.hold(promise, end <= self.longest(t1 or entry["t1"]), "an answer shows a length that the stream did not have by then", entry)
        self.hold(4, end not in self.inside, "an answer shows the stream ending inside an append", entry)

    def check_appends(self):
        for a, attempts in self.attempts.items():
            base, expected, began = self.base.get(a), attempts[0]["exp"], min(e["t0"] for e in attempts)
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
                    self.hold(6, expected not in (None, e["next"]), "a conflict names the position that was expected", e)
                    self.true_end(6, e["next"], e)
                    if base is not None:
                        gone = ", whose events had been deleted," if self.reach(e["t1"]) > base else ""
                        self.hold(retry, e["next"] <= base, f"the retry of a stored append{gone} was told of a conflict with itself", e, attempts[0])
                else:
                    self.verdict.tested[7] += 1
                    if base is not None and expected is not None and e["r"] == "unknown" and e["t0"] > self.length.first_above(base):
                        self.hold(9, PLACE_IS_GONE not in e.get("why", "") or self.may_be_gone(base, e["t1"]), "the retry of an append that was still stored was not recognised", e, attempts[0])
        winners = collections.defaultdict(dict)
        for e in self.appends:
            if e["r"] == "ok" and e["exp"] is not None:
                winners[e["exp"]][e["a"]] = e
        for won in winners.values():
            self.hold(5, len(won) == 1, "two appends that expected one position both succeeded", *won.values())

    def check_reads(self):
        for read in self.reads:
            known, start = self.length.before(read["t0"]), read["from"]
            if read["r"] == "no_such_stream":
                self.hold((16, 13), known == 0, "a stream with acknowledged events was said not to exist", read)
            if read["r"] != "ok":
                continue
            positions, reach, step = [e[0] for e in read["ev"]], self.reach(read["t1"]), -1 if read["back"] else 1
            short, missing = len(positions) < read["limit"] and not read.get("more"), 51 if self.changes else 14
            self.hold(14, len(positions) <= read["limit"] and all(b - a == step for a, b in zip(positions, positions[1:])), "a read has a gap, or is too long", read)
            if positions:
                self.hold(14, start is None or (positions[0] - start) * step >= 0, "a read starts outside what was asked for", read)
                self.not_deleted(min(positions), read)
            if not read["back"]:
                if positions and positions[0] > start:
                    self.hold((missing, 54) if self.changes else missing, positions[0] <= reach, "a read skips events that nobody deleted", read, {"deleted_at_most": reach})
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
        if entry["t"] == "read" and (earlier := [e for e in self.counts if e["t0"] < entry["t1"]]):
            last = max(earlier, key=lambda e: e["t0"])
            if last["amount"] and last["r"] == "ok" and last["t1"] < entry["t0"] and all(e is last or (e["t1"] < last["t0"] and e["r"] == "ok") for e in earlier):
                self.hold(51, position >= self.length.before(entry["t0"]) - last["amount"], "more than max_count events were shown", entry, last)

    def check_changes(self):
        for e in self.changes:
            if e["r"] == "conflict":
                self.hold(52, e["next"] != e["exp"], "a conflict names the position that was expected", e)
                self.true_end(52, e["next"], e)
            if e["r"] != "ok":
                continue
            self.true_end(54, e["next"], e)
            self.hold((51, 52) if e["exp"] is not None else 51, e["first"] <= self.reach(e["t1"]), "more was deleted than anyone asked for", e, {"deleted_at_most": self.reach(e["t1"])})
            self.not_deleted(e["first"], e)
            if e["exp"] is not None:
                self.true_end(52, e["exp"], e)
            least = {"truncate": e["amount"], "delete": e["exp"] or self.length.before(e["t0"])}.get(e["op"], 0)
            self.hold(50, e["first"] >= least, "a deletion was answered, and kept what it was to take", e)
        deleted = [e for e in self.history if e["r"] == "deleted"]
        for e in deleted:
            self.hold(53, any(order["t0"] < e["t1"] for order in self.for_good), "'deleted' is said of a stream that nobody deleted for good", e)
        if over := min((e["t1"] for e in deleted + [e for e in self.for_good if e["r"] == "ok"]), default=None):
            longest = self.length.before(INFINITE)
            self.hold(52, not self.for_good or any(e["exp"] in (None, longest) for e in self.for_good), "a stream was deleted for good though it did not end where that expected", *self.for_good[:3], {"length": longest})
            for e in self.appends + self.reads + self.tails:
                served = e.get("got") if e["t"] == "tail" else e["r"] in ("ok", "conflict", "no_such_stream") and (e["t"] == "read" or e["r"] != "ok" or self.since[e["a"]] > over)
                if e["t0"] > over:
                    self.hold(53, not served, "a stream that was deleted for good was served", e)
                elif e["t"] == "tail" and not self.verdict.absent(e["via"], over, e["t1"]):
                    self.hold((53, 21), self.verdict.took(over, e["t1"]) < e.get("deadline", 10) + PROMPT, "a tail outlived the deletion of its stream", e, {"deleted_at": over}, at=over)

    def check_tails(self):
        for tail in self.tails:
            position, verdict = tail["from"], self.verdict
            if tail["opened"] is None:
                if not verdict.absent(tail["via"], tail["t0"], tail["t1"]):
                    self.hold(21, verdict.took(tail["t0"], tail["t1"]) < tail.get("deadline", 10) + PROMPT, "a tail was neither opened nor ended", tail)
                continue
            if position is None:
                if (position := tail.get("start")) is None:
                    continue
                self.true_end(20, position, tail, tail["opened"] + 0.05)
            for time, events in tail["got"]:
                self.silence(tail, position, time)
                for got, _, _ in events:
                    if got != position:
                        self.hold(19, position < got <= self.reach(time), "a tail repeats events, or skips some that nobody deleted", tail, {"expected": position, "got": got}, at=time)
                    position = got + 1
                verdict.tested[19] += len(events)
            if tail["got"]:
                self.not_deleted(tail["got"][0][1][0][0], tail)
            self.silence(tail, position, tail["t1"])
            for began, ended in [*tail.get("idle", []), *([(tail["heard"], tail["t1"])] if "heard" in tail else [])]:
                if ended - began > 14 and not verdict.absent(tail["via"], began, ended):
                    self.hold(22, verdict.took(began, ended) < 15 + PROMPT, "an idle SSE tail got no comment", tail, {"seconds": round(ended - began, 1)}, at=ended)

    def silence(self, tail, position, until):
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
        epochs, lists = Highest((e["t1"], e["epoch"]) for e in records), {}
        for e in self.records:
            if e["r"] == "no_such_stream":
                self.hold((43, 25), not epochs.before(e["t0"]) and not self.length.before(e["t0"]), "the registry has forgotten a stream", e)
        for e in records:
            self.hold((43, 25), e["epoch"] >= epochs.before(e["t0"]), "a stream's epoch went back", e)
            first = lists.setdefault(e["epoch"], e)
            self.hold(43, (first["nodes"], first["factor"], first["next"]) == (e["nodes"], e["factor"], e["next"]), "one epoch has two node lists", e, first)

    def check_answers(self):
        verdict, moving = self.verdict, not self.name.startswith(("steady", "quiet", "keep"))
        for e in self.history:
            self.hold(35, (e["r"] in ALLOWED[e["t"]] or (e.get("mixed") and e["r"] == "invalid")) and not e.get("no_ids"), f"a valid {e['t']} got the answer '{e['r']}'", e)
            if e["r"] == "lost":
                self.hold(26, any(self.name in loss["streams"] and loss["t0"] < e["t1"] and e["t0"] < loss["t1"] for loss in verdict.kinds["loss"]),
                          "a stream was called lost though a majority of its disks was sound", e)
            if "api" in e and not verdict.absent(e["via"], e["t0"] - 0.1, e["t1"] + 0.5):
                self.hold(57, "broken" not in (e["r"], e.get("wire")), f"a running node broke off a gRPC {e['t']}", e)
                if e["t"] == "tail":
                    self.hold(57, e["r"] in ("closed", "broken"), "a subscription ended though its own node ran", e)
            if e["t"] == "tail":
                continue
            if e["via"] != "java" and "api" not in e and not verdict.absent(e["via"], e["t0"] - 0.1, e["t1"] + 0.5):
                exchanges = itertools.pairwise([e["t0"], *e.get("resent", ()), e["t1"]])
                seconds, limit = max(verdict.took(*each) for each in exchanges), 10 if e["t"] == "change" else 2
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
