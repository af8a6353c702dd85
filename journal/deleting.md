# Deleting and retention

**The problem.** A chat service must be able to delete. Space has to come back on every replica, and nothing may bring the events
back: not a replica that slept through it, an old disk, or a forced recovery. All options below were reasoned, and only the chosen ones built.

## Where the fact lives

| option | |
|---|---|
| An entry in the log that takes no position | The design's first choice. But [a log has no index](log-without-an-index.md), so an entry without a position has no place unless it is a ballot's mark. And a log is exactly what an old disk or a recovery replaces. |
| In the stream's record | Chosen. Every message carries the record, a change is the compare-and-set that exists already, and a recovery keeps it. A stream that keeps everything pays one bit in a byte that was there. |

It has two costs. Deleting needs the registry, and a write there for each change. And reads lost their short cut: a page below the commit point
used to be served by any member with no round, because it could never change. Now it can, so every read takes a round. What that costs was not measured.

## Retries without ids

An append is made safe by its ids. "Delete everything" has none, and repeated after a lost answer it would take events that came in between;
a lingering "keep ten" could land after a later "keep all". So the client first asks how the stream stands, and then proposes the exact
outcome for that epoch. Any attempt takes effect at most once, and never after a later change. It costs a second round trip, on a rare request.

The opposite danger is a retried append that resurrects what was just deleted. Events are therefore hidden at once but stay on disk until their ids may be forgotten.

## KurrentDB's metadata

Its custom fields can be of any size, and the record travels in every message, so they are kept in an ordinary stream beside the first. That stream is `name$$`
rather than KurrentDB's `$$name`, so that prefixes in tokens and waves cover both. Its events are never applied when read back: anyone who may
append could have written them. This design was [later replaced](metadata-in-the-registry.md).

## What the checker found

The checker's upper bound on what may be gone comes from the registry's record, and each change to the record must be explained by what clients asked for.

- The first 600 seeds had 27 failures. Six were appends refused for ever, and went away when the reader of recent ids stopped taking a trimmed chunk for damage.
  Fifteen were the checker's own mistake: it wanted a recovered, idle copy to hold events that had all been deleted.
- Five showed a hidden event coming back. In the one that was traced, a limit on the count had been loosened. Appends that commit while the change is at the registry move the
  old limit on, and the new record does not know. Holding all appends for every change would close that only while the leader lives. At first it was only stated as a limit, and the checker allowed it up to the
  registry's commit. Two of 6,000 later seeds showed it going on for as long as the registry's answer was lost, so a change that loosens a count now does hold appends.
  One seed of the next 6,000 showed that it must also wait for those that are already written.
- A scenario with a registry a second slow let an append and a conditional deletion both win. Appends were held for half a second at most, so that the registry could not stall a stream.
  The first response was to call that a limit and cut the scenario's delay to 200 ms, which mended nothing. The second is back, and appends now wait until the change is settled.
- Three faults were real and serious: [a change that nobody hears of, and a replica that trims by an old limit](bugs/retention-nobody-hears-of.md).
