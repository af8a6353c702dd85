# What HTTP, gRPC and the command line cost

**The problem.** For the same work, HTTP and gRPC took 3 to 55 times the servers' processor time that the Java client does, and the command line read 22,000 events a second.

## What the profiles showed

| path | cause | change |
|---|---|---|
| Reads over HTTP | Every event was parsed and written again, to be sure that it cannot forge fields. | `CompactJson` checks usual JSON in one pass, and its bytes are copied. Whatever it does not recognise goes through the parser as before. A test holds it against the parser. Times are written without a formatter, which took a sixth of what was left. |
| Reads over gRPC | The generated classes took half of the port's time, since the small protobuf runtime works by reflection. | `EventFrames` writes the same bytes directly. |
| Deliveries | Each subscriber had its own subscription and encoding. | They [share](many-tails.md) both. |
| Deliveries over gRPC | Netty visits every call of a connection whenever its write buffer crosses the water mark. That was 36% of the port's time with 2,800 calls. | The mark grows with the number of calls. |
| The command line | It made both the text and the JSON of each event, ran two regular expressions, wrote each line alone, and had no optimising compiler. | All four are gone for `read` and `tail`. |
| Single appends | The profile is flat. Over HTTP a third of the port's time is in the kernel. Over gRPC most is Netty's work for each call, and the two pings that prove that a caller is still there. | None. |

## Figures

These are from a 32-core machine, in three runs of each build, alternately. Its host was busy: in the third old run and in all the new ones, the cores waited for it for 16 to 53% as long as they worked, against 2% in the first two old runs.
The builds also differ in the nodes' replication and storage, and the changes were not timed one by one. The first six rows are `bench interfaces --seconds 4`, which is a short warm-up.

| for each CPU-second of the servers, unless said | target | before | after |
|---|---|---|---|
| Events read over HTTP | 200,000 | 107,000, 91,000, 48,000 | 198,000, 202,000, 94,000 |
| Events read over gRPC | 250,000 | 184,000, 140,000, 118,000 | 188,000, 192,000, 109,000 |
| Deliveries to 8,400 single tails over HTTP | 60,000 | 15,800, 15,600, 17,000 | 27,500, 24,700, 28,100 |
| Deliveries to 8,400 subscriptions over gRPC | 100,000 | 36,600, 30,000, 35,900 | 63,900, 65,600, 71,100 |
| Single appends over HTTP | 8,000 | 1,790, 1,700, 1,470 | 1,440, 1,970, 1,090 |
| Single appends over gRPC | 8,000 | 3,980, 3,480, 3,920 | 4,210, 4,830, 2,050 |
| Appends a second to one stream, 192 at a time from the stock Node.js client | 8,000 | 650, 570, 740 | 7,700, 4,800, 7,740 |
| `read` of 300,000 events, in seconds with its start | 2 | 9.6, 12.0, 11.1 | 4.8, 7.7, 3.4 |
| `read` of one event from a checkout, in seconds | 0.4 | 0.8, 1.0, 1.4 | 1.1, 1.4, 1.2 |

Only HTTP reads and the hot stream come near their targets. The gain for gRPC reads is within the noise. After a warm-up of 30 s on three cores, single appends reached 4,490 over HTTP and 4,350 over gRPC, in one run each, so the short warm-up probably understates those over HTTP.

## What is left

- Each delivery to a single tail is one write to its own socket. Only a reader with many streams on one connection can share those.
- An append over HTTP passes from the port's thread to a worker, to the client's thread, over the loopback to a loop, and back. Handing it straight to a loop of the same node would save several wake-ups.
- The command line's start was not worked on. An ahead-of-time cache had taken it from 0.65 to 0.38 s in a trial, but each build and each installation would have to make one.
