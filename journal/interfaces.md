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

## With a longer warm-up

The servers and the load shared three cores of a busy machine. The warm-up was 12 to 20 s. A range is of four runs, and a single figure of one.

| for each CPU-second of the servers, unless said | target | measured | where the time goes |
|---|---|---|---|
| Events read over HTTP; over gRPC | 200,000; 250,000 | 210,000; 300,000 | |
| Deliveries over HTTP | 60,000 | **24,700 to 29,400** | Each is one write to its own socket, which takes 17 µs in the kernel. That alone allows 58,000. Tails in sets reach 25,300, since the benchmark never has two events on their way to one connection. |
| Deliveries over gRPC | 100,000 | **56,400 to 73,700** | Netty's HTTP/2 and its buffers take about 40%, with no single peak. |
| Single appends over HTTP | 8,000 | **2,900 to 4,200** | Of 253 µs, the port and its workers take 92 and the node's own client 26. The rest is over twice what the Java client's appends cost, probably because the batches are smaller, and is itself beyond the target. |
| Single appends over gRPC | 8,000 | **4,200 to 6,100** | The port takes a third. |
| Appends a second to one stream by `BatchAppend`, from the benchmark's caller and not from Node.js | 8,000 | 10,400 | |
| A loop's time for a 1 MB event, ms | 1.5 | **3.2, 3.8** | About a quarter is copying and zeroing, in many places, and a seventh the sockets. Its 300 appends of warm-up leave code uncompiled. |
| `read` of a million events, a second, with its start | 150,000 | 152,000, 201,000, 214,000 | |

## On a quiet 32-core machine

These are three runs of `bin/time-clients` at 75512b47. A range is of five commands.

| | target | first | second | third |
|---|---|---|---|---|
| Appends a second to one stream from Node.js, 192 at a time | 8,000 | 12,248 | 11,892 | 9,419 |
| `append`, in seconds | 0.4 | 0.50 to 0.55 | 0.63 to 0.71 | 0.65 to 0.76 |
| `read` | 0.4 | 0.60 to 0.66 | 0.62 to 0.78 | 0.76 to 0.83 |
| `node list`, which saves no classes | 0.4 | 0.84 to 0.98 | 0.89 to 0.99 | 1.03 to 1.16 |

On a busy machine, `--dir` cost a `read` a fifth of its processor time, and checking the sources for changes a twentieth. So an installation with `--connect` would probably still miss the target.

## What did not help

[One variant](variants/fewer-api-writes.patch) makes three changes, each for one path. Old and new ran alternately, three times each. The Java client's appends, which none of them touches, varied from 14,700 to 18,500 in the same runs.

| change | figure | old | new |
|---|---|---|---|
| A small append is parsed on its connection's thread, with no worker. | appends over HTTP | 2,926, 3,486, 4,225 | 3,844, 3,350, 3,814 |
| A chunk of server-sent events is one buffer, which passes the codec by. | deliveries over HTTP | 28,100, 29,400, 25,400 | 28,500, 29,800, 34,100 |
| Small HTTP/2 frames are joined ahead of the socket. | deliveries over gRPC | 56,400, 65,400, 73,700 | 56,800, 67,000, 78,200 |
| | appends over gRPC | 4,159, 4,761, 6,097 | 5,087, 4,304, 5,803 |

No gain was clearly beyond the noise, so none was kept then. [Spacing the port's turns by 2 ms](variants/spaced-api-turns.patch) as well gave 4,000 over HTTP and 5,900 over gRPC in one run, which would not pay for its latency.

## Switching within one cluster

Whole runs differed by more than any of those changes gains. So [a variant](variants/switched-interfaces-and-feed.patch) switches each change on and off every 1.7 s, in one warm cluster, three times round. The servers and the load had 16 cores of a busy machine, and the data was in memory.
A profiler ran throughout, and stolen time was not recorded. The figures are operations for each CPU-second of the servers.

| change | load | without | with | kept |
|---|---|---|---|---|
| A small append is parsed on its connection's thread. | one HTTP caller | 3,822, 3,516, 3,352 | 4,029, 4,452, 4,107 | yes |
| | the same, in a second cluster | 3,374, 4,262, 4,033 | 4,849, 4,571, 4,450 | |
| | six | 7,984, 7,958, 8,300 | 8,750, 8,294, 9,612 | |
| Events go straight to the socket (`DirectChunks`). | one HTTP caller | 28,918, 24,150, 25,086 | 33,600, 35,393, 28,475 | yes |
| | six | 25,833, 29,159, 30,173 | 40,715, 40,095, 37,655 | |
| A chunk is one buffer, which passes only the codec by. | one HTTP caller | 28,000, 25,268, 24,410 | 29,254, 27,498, 24,306 | no |
| The node's own client sends once a millisecond. | one HTTP caller | 4,029, 4,452, 4,107 | 4,270, 4,436, 4,110 | no |
| | one gRPC caller | 7,096, 8,443, 6,356 | 6,652, 5,945, 6,815 | |
| The turns of that client and of the port are 1 ms apart. | one HTTP caller | 4,029, 4,452, 4,107 | 4,645, 5,695, 4,912 | no |
| | six | 8,750, 8,294, 9,612 | 9,498, 9,294, 10,324 | |
| | one gRPC caller, with joined frames | 7,470, 7,003, 7,289 | 5,601, 5,351, 5,982 | |
| Small HTTP/2 frames are joined. | one gRPC caller | 7,096, 8,443, 6,356 | 7,470, 7,003, 7,289 | no |

Spacing both threads gains HTTP a tenth or two and costs gRPC as much, for about 2 ms of latency. The first row had been tried and dropped as noise, and is real.
Regular expressions and streams also left the path of an append. That was too little to time: the share of those methods in the profile fell from 2.5% to 0.7%. Nothing was changed for gRPC, whose figures are higher than before because the cores were not shared.

**The benchmark's caller was a limit.** The JDK's client does its work on one thread, and makes 15,000 appends a second, where the Java client makes 80,000. So the old table compared idle servers with busy ones.
The measurements with six callers were added for that reason, beside those with one, which still miss.

## The floors

| µs for each append over HTTP, from the profiles | one caller | six |
|---|---|---|
| The nodes' loops, journals, collectors and the registry | 105 | 45 |
| The node's own client | 30 | 13 |
| The port's threads in the kernel: a read, a write and a wait | 35 | 22 |
| The port's threads in Java | 45 | 32 |
| The target | 125 | 125 |

At one caller's rate the nodes' own part and the port's system calls are beyond the target together, so no port could meet it. That part falls only if turns are spaced while cores are idle, which was [decided against](filling-a-batch.md).
Running the client on the port's thread would save two wake-ups, and handing an append straight to a loop would save a socket for a third of them. Each is at most a part of the client's 13%, so neither was built.

A delivery's write takes about 14 µs of its 25, and two thirds of that is the reader's side of the loopback, which Linux runs in the writer. With the 4.5 µs that the loops and the idle servers take, that allows 54,000 if the port did nothing else.
The rest is the port's Java, at about 4 µs, and the client's thread, which offers the event to each reader in under 3. The benchmark never has two events on their way to one connection. Where there are, they already share a write.

## What is left

- With TLS, events still go through the pipeline. That was not measured.
- The command line's start was not worked on. An ahead-of-time cache had taken it from 0.65 to 0.38 s in a trial, but each build and each installation would have to make one.
