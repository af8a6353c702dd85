"""Judges the records of one sitting, and keeps the outcome in a small file for the report."""
import collections, contextlib, json, os, re
import checks, known

KEPT_CASES = 20  # of each kind
REQUESTS = ("append", "read", "change", "tail", "describe", "meta", "at", "saved", "defaults")


def verdicts(directory, record="record.jsonl", outer=None):
    """That of the sitting's own cluster, and then those of the clusters that had a record beside it."""
    with open(f"{directory}/{record}") as lines:
        verdict = checks.Verdict(map(json.loads, lines), outer)
    yield verdict
    for beside in verdict.kinds["beside"]:
        yield from verdicts(directory, beside["record"], verdict)


def judge(all_verdicts):
    result = {"tested": collections.Counter(), "requests": collections.defaultdict(collections.Counter), "slowest": {}, "played": [], "harness": [], "missed": [], "stalls": []}
    failures = {}
    for verdict in all_verdicts:
        kinds, situation = verdict.kinds, known.Situation(verdict)
        result["tested"] += verdict.tested
        for promise, cases in verdict.broken.items():
            for episode, what, time, entries in sorted(cases, key=lambda case: case[2]):
                issue = known.issue_of(known.Failure(promise, episode, what, time, entries), situation)
                kind = what if entries else re.sub(r"\w+/\S+|\[.*?]|\d+", "", what)[:110]
                same = failures.setdefault((promise, issue, kind), {"promise": promise, "known": issue, "kind": kind, "episodes": collections.Counter(), "cases": []})
                same["episodes"][episode] += 1
                if len(same["cases"]) < KEPT_CASES:
                    same["cases"].append([f"at {time - verdict.began:.1f} s (clock {time:.3f}), in {episode}: {what}", *map(checks.brief, entries)])
        for kind in REQUESTS:
            result["requests"][kind].update(entry["r"] for entry in kinds[kind])
        for (kind, name), seconds in verdict.slowest.items():
            result["slowest"][f"{kind} in {name}"] = max(seconds, result["slowest"].get(f"{kind} in {name}", 0))
        result["played"] += [[e["name"], e["t1"] - e["t0"]] for e in kinds["played"]]
        result["stalls"] += [e["t1"] - e["t0"] for e in kinds["stall"]]
        for kind in ("harness", "missed"):
            result[kind] += [e["text"] for e in kinds[kind]]
    return result | {"failures": list(failures.values())}


def save(directory):
    result = judge(verdicts(directory))
    with open(f"{directory}/result.tmp", "w") as file:
        json.dump(result, file)
    os.replace(file.name, f"{directory}/result.json")


def forget(directory):
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"{directory}/result.json")
