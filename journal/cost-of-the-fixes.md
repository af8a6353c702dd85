# What the fixes since 70ac8b2b cost in speed

`bin/streamlift bench` ran three times for 70ac8b2b and three times for 1f1a9d5d, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. Nothing was tuned. No operation failed, and every check held.

| | 70ac8b2b | 1f1a9d5d |
|---|---|---|
| streams upgraded a second | 2,062; 3,048; 2,617 | 3,275; 3,627; 3,648 |
| append p99 before the wave, ms | 5.7; 6.4; 5.3 | 5.2; 4.8; 3.6 |
| during it | 24.6; 12.2; 7.9 | 12.1; 7.2; 5.9 |
| after it | 5.7; 9.5; 3.5 | 6.0; 3.8; 3.9 |
| appends per server CPU-second, after the wave | 3,042; 2,904; 3,092 | 2,477; 2,827; 2,762 |
| seconds for which the cores waited for the host | 279; 126; 13 | 182; 82; 1 |

The one cost that shows is in processor time: the median run serves 9% fewer appends a CPU-second, and the two ranges do not overlap. No single fix was timed by itself.

The faster wave is no gain of the fixes, as far as anyone knows. 1f1a9d5d also has work on speed that 70ac8b2b lacks, and the host grew quieter from run to run, which favours the build that ran second. That work may hide some cost too.
