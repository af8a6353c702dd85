# Timing rows, witnesses and the new pacing

These are the runs on a quiet 32-core machine while several large changes landed within two hours. There was one such machine, so **most steps were not timed by themselves** here. Their own entries have what their authors measured. Times are in ms.

## Flights and rows

`bin/streamlift bench`, in turn. The first pair lost 15% and 7% to the host during the wave, so it is void, and is in brackets.

| | `c1ec4d89` | `c92a169b`, with them |
|---|---|---|
| append p99 in the wave | (60.2), 12.7, 13.4 | (24.2), 15.6, 14.4 |
| p99.9 | (119), 39, 33 | (56), 44, 42 |
| streams a second | (5,392); 5,182; 4,338 | (6,105); 4,205; 4,441 |
| p99 after it | (8.2), 4.6, 4.4 | (6.1), 4.2, 9.2 |
| appends per server CPU-second | (1,951); 2,160; 2,152 | (2,046); 2,206; 2,201 |
| the worst node's loop delay in the wave, p99.9 | (48), 17, 15 | (67), 51, 41 |

At this rate they save 2% of the processor, and the wave's p99 was 1 to 3 worse in both clean pairs. Something holds a loop for 40 to 50 ms.

## Everything together

[The performance page](runs/performance-at-70ac8b2b.md#a-wave-of-200000-streams) has `609feb5a` against `4a236d43`, in `bench` and in `saturate.json`. The p99 in the wave fell by over half, and the wave takes nearly twice as long.

| the worst node in the wave, p99 and p99.9, at `609feb5a` | run 1 | run 2 | run 3 |
|---|---|---|---|
| the whole append | 4.9, 79 | 7.7, 35 | 5.2, 23 |
| loop delay | 2.6, 74 | 3.7, 19 | 1.5, 13 |
| journal flush | 2.4, 4.7 | 2.6, 4.9 | 2.4, 4.6 |

So the stalls in a wave are now in the loop, and not in the disk. Their cause was not found. The pacer steers by those delays, so they may also be why the wave is slow. One stall of 96 ms before a wave was the disk's.

**Not timed:** `hearthline.json` at its full length on this machine, `short-streams.json`, `bench one-core`, `bench overload`, and backups.
