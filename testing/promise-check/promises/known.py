"""The open bugs that a run is expected to meet. Each case names its entry of docs/known-issues.md, and holds only under that entry's conditions, as the record shows them.

All are about answers that come late or not at all. No wrong answer is ever known. Delete a case when its entry goes.
"""
import bisect, collections
from checks import INFINITE, SLACK

Failure = collections.namedtuple("Failure", "promise episode what time entries")

COLD_SECONDS = 30
SATURATED_IDLE_SHARE, SATURATED_ANSWER_SECONDS = 0.05, 4
CUT_OFF_LASTS_SECONDS = 15  # after the heal, until the node has found its peers and the Node.js client has missed its next ping
LATE_HTTP_ANSWER, ENDED_GRPC_CALL = "a running node took over", ("a running node broke off a gRPC", "a subscription ended though its own node ran")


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
            self.filters.append((e["who"], e.get("harms", [f"n{i}" for i in range(1, 6)] if e.get("rules") else []), e["t0"], until.get(e["who"], INFINITE)))
            until[e["who"]] = e["t1"]

    def is_cold(self, node, t0, t1):
        """It has just started, or the load has, whose requests it has yet to compile the code for."""
        return (self.load_began < INFINITE and t0 < self.load_began + COLD_SECONDS) or any(who == node and began < t1 and t0 < served + COLD_SECONDS for who, began, served in self.starts)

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


def slow_after_a_start(failure, situation):
    return failure.what.startswith(LATE_HTTP_ANSWER) and situation.is_cold((call := failure.entries[0])["via"], call["t0"], call["t1"])


def short_of_cpu(failure, situation):
    return (failure.what.startswith(LATE_HTTP_ANSWER) and failure.entries[1]["seconds"] <= SATURATED_ANSWER_SECONDS + SLACK
            and situation.is_saturated(failure.entries[0]["t0"], failure.entries[0]["t1"]))


def isolated_node_ends_calls(failure, situation):
    return (failure.what.startswith(ENDED_GRPC_CALL) and "unavailable" in (call := failure.entries[0]).get("why", "").lower()
            and situation.was_cut_off(call["via"], call["t1"] - CUT_OFF_LASTS_SECONDS, call["t1"]))


CASES = {"A node is slow just after it starts": slow_after_a_start,
         "Nodes that are short of CPU answer in seconds": short_of_cpu,
         "An isolated node ends a whole gRPC BatchAppend": isolated_node_ends_calls}


def issue_of(failure, situation):
    """The title of its entry, or None if the failure is new."""
    return next((title for title, applies in CASES.items() if applies(failure, situation)), None)
