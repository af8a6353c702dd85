# How the TypeScript client gets past a bad node or stream

**Problem.** Each call judged its node alone, and all calls shared one queue. Short deadlines [never left a frozen node](bugs/typescript-client-stays-at-a-bad-node.md), and [one dead stream or large upload](bugs/typescript-calls-share-one-queue.md) failed the other calls.

## Choices

The options that were not taken were ruled out by reasoning, and were not built.

| question | taken | not taken, and why |
|---|---|---|
| Telling a frozen node | A health check after half a second of silence. A node is left only when another answers. | Letting an attempt outlive its call takes 3 s, and shows nothing about the next address. A client that asked only for dead streams would then wander onto a frozen node. |
| A stream that only some nodes reach | A memory for each stream | Moving the whole client after a retry, as before, flaps when its streams lie on both sides of a partition. |
| Many dead streams that the client has yet to try | A stuck read is withdrawn while others wait, and batches have a share of the slots | Not counting stuck requests would exceed `maxRequests`. Withdrawing an append would turn a refusal into "unknown". |
| Large bodies | A bound on bytes in flight that follows the time of answers | Renewing the timer while a body leaves needs progress, which the kernel's buffer hides. A fixed bound would slow a fast, long link. |

**A wrong guess.** At first only calls reported failures to the judge of nodes. Tails with short deadlines on new streams then never left a cut-off node, which the new tests showed.

## Under faults

These are single runs on two busy cores.

- One of three nodes at factor 1 was killed. The client made 100 reads and 100 appends a second to its hundreds of streams. None of 600 calls to healthy streams failed, with a deadline of 3 s. Their median was 20 ms, and the longest took 1.9 s.
- Sixty appends of 900 KB took 24 s on a link of 20 Mbit/s, which needs 22 s for them.
- On a link of 2 Mbit/s each way, twelve such appends and twenty reads of 400 KB all succeeded. But 44 of 155 small appends beside them missed a deadline of 8 s. The likely cause is that nothing bounds the bytes of answers, and that is a known issue.

## Speed

The work of `bin/time-typescript` ran with the old and the new client in turn, three times each. One node and the registry shared one core, and the caller had another, on a crowded machine with under 1% stolen time. The servers limit most rates there, so these figures could hide a small cost.

| each second, and the caller's µs for each | before | after |
|---|---|---|
| Small appends, one at a time | 60 to 66, at 1,270 to 1,670 | 63 to 66, at 1,350 to 1,770 |
| 16 at a time | 465 to 525, at 172 to 226 | 518 to 527, at 155 to 179 |
| 500 at a time | 4,300 to 14,600, at 19 to 25 | 12,900 to 14,900, at 23 to 31 |
| Small events followed | 116,000 to 158,000, at 5.4 to 8.1 | 128,000 to 166,000, at 4.7 to 6.6 |
| Events of 250 KB appended | 47 to 105, at 2,330 to 3,530 | 65 to 95, at 2,770 to 3,370 |

The ranges overlap in every row of the benchmark. With 500 callers the median cost of an append rose from 23 to 27 µs, which would matter where the caller is the limit. That needs a run on a quiet machine.
