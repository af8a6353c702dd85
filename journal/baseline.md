# The baseline

**Commit `c4d59fe`** is the first at which the demo, the process-level tests and `bin/streamlift bench` were all seen to pass. Later commits are
timed against it. (`bench` and `demo` exist a few commits earlier, but their waves crawled at 500 streams a second and no full-size run was seen to end.)

`bin/streamlift bench`, six runs on an otherwise idle 32-core AMD EPYC machine with one disk: 5 nodes and 3 added, 200,000 streams, 20,000 appends/s
of which 4,000 go to one stream. Every check held, and no append failed.

| | 1 | 2 | 3 | 4 | 5 | 6 | median |
|---|---|---|---|---|---|---|---|
| append p99 before the wave, ms | 4.0 | 4.1 | 4.3 | 3.9 | 3.5 | 3.6 | 3.9 |
| during | 44.0 | 52.7 | 29.1 | 34.6 | 26.0 | 28.0 | 31.8 |
| after | 17.3 | 14.1 | 10.4 | 17.5 | 9.6 | 19.7 | 15.7 |
| streams upgraded a second | 5,136 | 10,138 | 5,564 | 9,706 | 6,886 | 9,886 | 8,296 |
| appends per server CPU-second | 1,673 | 1,797 | 1,901 | 1,890 | 2,111 | 1,932 | 1,896 |

**Read these with care.** The wave's rate differs twofold between runs of the same code, and here it happened to alternate, so an alternating
comparison would have shown a gain of 1.8 that does not exist. The cause was not looked for. Appends per CPU-second is low because at this rate
nearly every turn of a loop carries one message and pays for a wake-up, a packet and a flush; it says little about the cost at saturation.
