# Reports from one machine

One run each of commit `2644a27` on a 32-core AMD EPYC virtual machine with one disk. Every check held. [performance.md](../../../docs/performance.md) and [testing/kafka-comparison/README.md](../../../testing/kafka-comparison/README.md) discuss them.
The workloads' reports have had `recording`, their histograms, removed. Steal is the share of the processor that the host took, over the run and in its worst 5 s.

| report | command | steal, % |
|---|---|---|
| [saturate](saturate.json), [plots](saturate.html) | `bin/streamlift workload run workloads/saturate.json --nodes 3` | 5.6, 18 |
| [short-streams](short-streams.json), [plots](short-streams.html) | `bin/streamlift workload run workloads/short-streams.json` | 7.1, 20 |
| [hearthline-faults](hearthline-faults.json), [plots](hearthline-faults.html) | `bin/streamlift workload run workloads/hearthline-faults.json --scale 0.05` | 1.3, 13 |
| [kafka](kafka.json) | `bin/compare-kafka steady` and `change`, in five runs with `--only`, whose results are joined | 0.1, 0.4 |

The first two were profiled for a few seconds while they ran.
