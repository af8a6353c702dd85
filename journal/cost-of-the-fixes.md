# What the fixes since 70ac8b2b cost in speed

`bin/streamlift bench` ran three times for 70ac8b2b and three times for 3f2cd4a6, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. Nothing was tuned. No operation failed, and every check held. Every run of both builds missed 2 of a wave's 13 limits on latency.

| | 70ac8b2b | 3f2cd4a6 |
|---|---|---|
| streams upgraded a second | 2,179; 2,308; 2,441 | 4,420; 3,973; 4,220 |
| append p99 before the wave, ms | 6.8; 4.7; 4.3 | 3.8; 3.3; 4.1 |
| during it | 11.1; 6.4; 7.5 | 6.0; 5.7; 6.5 |
| after it | 3.7; 2.9; 3.5 | 3.5; 3.3; 3.5 |
| appends per server CPU-second, after the wave | 2,980; 3,213; 3,023 | 2,724; 2,885; 2,712 |
| seconds for which the cores waited for the host | 18; 2; 1 | 1; 1; 2 |

The one cost that shows is in processor time: the median run serves 10% fewer appends a CPU-second, and the two ranges do not overlap. The same comparison of 1f1a9d5d, on a busier host, gave 9%, so the later fixes added little. No single fix was timed by itself.

The faster wave is no gain of the fixes, as far as anyone knows. 3f2cd4a6 also has work on speed that 70ac8b2b lacks, and that work may hide some cost too.
