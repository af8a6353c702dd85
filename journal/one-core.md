# What a node with one core spends it on

**Problem.** With its share of Hearthline a node should use at most half of one core, and a wave should not be felt. `bin/streamlift bench one-core --depth 0.05` showed stalls of 100 to 400 ms in every wave.

It was run on a virtual machine of 8 cores whose speed changed by half from one run to the next. So the five nodes of **one** cluster were given different flags, and each figure is one node in one run.

## The compiler

Seconds of processor in the first 40 s of a wave, with no warm-up:

| | optimizing compiler | loop |
|---|---|---|
| The JVM's defaults | 11.5 | 12.7 |
| Thresholds five times as high | 9.0 | 12.1 |
| **Less inlining**: `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=1000` | 3.7 | 11.1 |
| That, and no speculation on untaken branches | 2.3 | 12.0 |
| Only the quick compiler | 0 | 15.6 |

Less inlining was taken, for nodes of every size. At 50,000 appends/s on three nodes, the loop that had it used 70.0% and 70.1% of a core in two runs, and the others 69.1% to 69.9%. Going further (4, 60, 600) saved a third
of what was left, and was not tried at a high rate. Nor was any of it on many cores.

## Fresh pages

A watchdog printed the loop's stack whenever a turn passed 30 ms. The long turns stood at allocations, and came when the collector's log showed the heap passing its highest mark so far. These machines give freed memory back to
their host, which makes a fresh page very dear. A wave doubles the rate of allocation, so with a collection every 10 s it always grew the heap.

| heap of 1.6 GiB | longest turn once the wave was under way, ms | |
|---|---|---|
| A collection every 10 s | 352, 332, 189 | |
| Every 2 s | 36 | The old generation fills instead |
| All touched at the start, and never given back | 60 | Breaks the target for an idle node |
| Every 60 s | 121 | The wave still grows it |
| Every 10 s, with a soft limit of half | under 30 | A little more collecting, and little room over what is live |
| **Every 40 to 60 s, with a soft limit of two thirds** | under 30, on three nodes | Ordinary load reaches the limit, and a wave only collects sooner |

The last was taken (`HeapSizer`), at first for one core only, and [later for all](collectors.md#fresh-pages-on-many-cores). Ordinary load would not fill a larger heap in 40 s, and a wave would then grow it by more than before. A larger node on such a machine can have
`-Xms` equal to `-Xmx`, `-XX:+AlwaysPreTouch` and `-XX:-ZUncommit`, and keeps its memory when idle.

## Turns

Nearly all the rest is the price of a turn: 3,000 to 5,000 wake-ups a second for the loop, and as many for the journal's thread. [Spacing](filling-a-batch.md) began only when the machine was 55% busy, so on a slow day that is
where every node sat. A node with one core now aims at 40% for itself. On a quick day it uses 30%, and the rule does nothing; on a slow one it used 40 to 47%, for a longer wait at the median.

**Wrong guess.** That the collector's or the compiler's share of the core made the stalls. They were as long with a third of the compiling, and with plenty of the core idle.

**Still missed:** half the core during a wave. The pacer takes what appends can spare, and is not told to leave any.

**Also wrong:** that memory would have to be kept longer than 20 s to stay level. With 30 an idle node still had 540 MiB after three minutes, and a busy one goes round its heap in 13 s anyway.
