"""Merges the results of all sittings into one report and one exit code."""
import collections, glob, json, os
import deck, judges


def sittings(directory):
    return sorted(glob.glob(f"{glob.escape(directory)}/[0-9][0-9][0-9]*-*"))


def load(directory):
    """By the sitting's name. One that died has None."""
    return {os.path.basename(folder): json.load(open(f"{folder}/result.json")) if os.path.exists(f"{folder}/result.json") else None for folder in sittings(directory)}


def is_clean(result):
    return result and not result["harness"] and all(failure["known"] for failure in result["failures"])


def exit_code(results, expected):
    """1 if anything new broke. Otherwise 2, unless every episode was played and every sitting judged."""
    if any(not failure["known"] for result in results.values() if result for failure in result["failures"]):
        return 1
    return 0 if results and all(map(is_clean, results.values())) and not unplayed(results, expected) else 2


def unplayed(results, expected):
    return collections.Counter(expected) - collections.Counter(name for result in results.values() if result for name, _ in result["played"])


def print_report(directory, evidence):
    results, expected, promises = load(directory), deck.Queue(directory).expected(), judges.with_existing_tests(judges.read_promises())
    judged = {name: result for name, result in results.items() if result}
    tested, failures = collections.Counter(), collections.defaultdict(list)
    for name, result in judged.items():
        tested.update({int(promise): count for promise, count in result["tested"].items()})
        for failure in result["failures"]:
            failures[failure["promise"]].append(failure | {"sitting": name})
    for number, promise in promises.items():
        print(f"{number:3}  {verdict_on(promise, tested[number], failures[number]):30}{promise.text[:90]}")
        if promise.tests and not tested[number]:
            print("       by", ", ".join(promise.tests))
        print_failures(failures[number], evidence)
    print_load(judged.values())
    for name, result in results.items():
        for text in result["harness"][:10] if result else ["it ended with no result"]:
            print(f"HARNESS FAILED in {name}: {text}")
        for text in result["missed"] if result else ():
            print(f"dealt once more, after {name}: {text}")
    lacking = [number for number in promises if not tested[number]]
    print(f"judged by this run: {len(promises) - len(lacking)} promises")
    print("left to the tests that are named above:", *(number for number in lacking if promises[number].tests))
    print("judged by neither:", *[number for number in lacking if not promises[number].tests] or ["none"])
    print_outcome([failure for each in failures.values() for failure in each], unplayed(results, expected), len(expected))
    code = exit_code(results, expected)
    print(("PASSED: every episode was played, and nothing new broke", "FAILED: something new broke", "NO VERDICT: the check itself failed")[code])
    return code


def count(failures):
    return sum(sum(failure["episodes"].values()) for failure in failures)


def verdict_on(promise, tested, failures):
    if new := count(failure for failure in failures if not failure["known"]):
        return f"BROKEN ({new} of {tested})"
    if failures:
        return f"known issue ({count(failures)} of {tested})"
    return f"held ({tested})" if tested else "left to a test" if promise.tests else "not judged"


def print_failures(failures, evidence):
    kinds = collections.defaultdict(list)
    for failure in failures:
        kinds[failure["known"] or "", failure["kind"]].append(failure)
    for (issue, _), same in sorted(kinds.items()):
        episodes = sum((collections.Counter(failure["episodes"]) for failure in same), collections.Counter())
        print(f"       {f'known ({issue})' if issue else 'NEW'}, in", ", ".join(f"{episode} ({times})" for episode, times in episodes.most_common()))
        for sitting, lines in [(failure["sitting"], lines) for failure in same for lines in failure["cases"]][:evidence]:
            print(f"         {sitting}", "\n           ".join(lines))


def print_load(results):
    requests = collections.defaultdict(collections.Counter)
    for result in results:
        for kind, answers in result["requests"].items():
            requests[kind].update(answers)
    for kind, answers in requests.items():
        print(f"{kind}: {answers.total()}", dict(answers.most_common()))
    slowest, stalls = sorted((each for result in results for each in result["slowest"].items()), key=lambda each: -each[1]), [s for result in results for s in result["stalls"]]
    print("seconds of each episode:", ", ".join(f"{name} {seconds:.0f}" for result in results for name, seconds in result["played"]))
    print("slowest while a majority was up:", ", ".join(f"{what} {seconds:.1f} s" for what, seconds in slowest[:8]))
    print(f"the clients themselves stood still {len(stalls)} times, for {max(stalls, default=0):.2f} s at most")


def print_outcome(failures, missing, expected):
    print(f"played: {expected - missing.total()} of {expected} episodes")
    if missing:
        print("NOT PLAYED:", *missing)
    for issue in sorted({failure["known"] for failure in failures if failure["known"]}):
        same = [failure for failure in failures if failure["known"] == issue]
        print(f"known issue, {count(same)} times: {issue}. It broke", *sorted({failure["promise"] for failure in same}))
    if new := sorted({failure["promise"] for failure in failures if not failure["known"]}):
        print("BROKEN:", *new)
