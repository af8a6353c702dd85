# Being fair to Kafka

**Problem.** A comparison is worth only as much as the other side's tuning. [testing/kafka-comparison/README.md](../testing/kafka-comparison/README.md) has the settings; this says where they came from.

**One driver.** Streamlift could have been run by `workload run` and Kafka by a second program. Then the sending threads, the stopping rule and the reading of CPU would all have
differed. Instead both sit behind one small interface, and the driver borrows the runner's schedule, checker and histograms.

**The producer was measured, on a busy machine.** Kafka had 17 cores that other work kept at a load of 85 to 145, so only the ratios mean anything. Separate runs could not be
compared at all. So several sets of producers took turns on one running cluster, 2 s each, three times round: 1,000 partitions at factor 3, no flush. Ranges are in ms.

| producers | `linger.ms` | in flight | `batch.size` | p50 at 20,000/s | p99 at 100,000/s |
|---|---|---|---|---|---|
| 4 | 2 | 5 | 16 KiB | 119-193 | 1,884-2,342 |
| 4 | 1 | 2 | 16 KiB | 92-134 | 2,088-2,293 |
| 4 | 0 | 1 | 16 KiB | 40-75 | 2,088-3,031 |
| 4 | 5 | 1 | 16 KiB | 43-92 | 2,326-3,014 |
| 1 | 1 | 1 | 16 KiB | 65-102 | 3,178-3,276 |
| 8 | 1 | 1 | 16 KiB | 71-84 | 1,990-2,228 |
| *a second run* | | | | | |
| 4 | 1 | 1 | 16 KiB | 14-73 | 1,400-1,720 |
| **4** | **1** | **1** | **512 KiB** | 13-79 | **49-122** |
| 4 | 5 | 1 | 512 KiB | 16-118 | 74-103 |
| 2 | 0 | 1 | 512 KiB | 13-52 | 50-113 |

The first row was my first guess, and it was unfair twice. I had kept Kafka's five requests in flight, thinking that pipelining helps; but a broker serves a connection one
request at a time, so it only made a queue. And I had kept small batches, thinking that a thousand partitions make small batches anyway; but the busiest stream has 13% of the load,
and a request takes one batch of it. The linger, which I had expected to matter most, made no difference that could be seen.

**The rest is reasoned, not measured:** the brokers' threads, fetchers, heap and collector, the number of producers with the flush, and the throttle. Runs that were to compare them
drowned in the machine's other work.

**Sizes.** `change` began with 10,000 streams. On the busy machine the reassignment had not ended after two minutes, and removing the partitions' directories took two more. It has 3,000, to fit the time.
