# How long to wait to fill a batch

**Problem.** A turn pays for a poll, a write to each peer and client, a wake-up of the journal's thread and a flush, whatever it carries. On a two-core
virtual machine a node made 900 flushes and took 10,000 packets a second for 1,450 appends. But an append passes through four turns, so waiting is paid
four times.

**Tried**, all in `Linger`, which spaces a loop's turns by feedback. The last two columns are Hearthline's load at scale 0.05 on a quiet 32-core machine,
at factor 1; one run each.

| | rule | what happened | p50, p99 in ms | server cores |
|---|---|---|---|---|
| 1 | Never wait. | The baseline. A turn carried about one message. | | |
| 2 | Keep the loop's own processor time to 35%, up to 1.5 ms (`f1c0d13`). | Never engaged on small machines, where the loop is 20% busy and the cost is in the kernel, the journal's thread and the hypervisor. | | |
| 3 | Keep the loop to 25% and the machine to 45%, up to 2 ms (`2b3691c`). | Engaged on hot streams' nodes even with cores to spare. | 2.1, 5.9 | 4.1 |
| 4 | The loop to 45% and the machine to 55%. | | 1.0, 2.8 | 4.2 |

**Chosen:** 4. Against 3 it halves the latency and costs next to nothing.

**The price.** Below saturation the loops stay about 45% busy whatever the rate, so processor time for each append looks poor until the spacing reaches
its limit: 13,400 appends a CPU-second at 200,000/s, and 21,000 at 300,000/s. And on two cores a node at factor 1 still flushed 850 times a second under rule 3.

**Wrong guess.** That a fixed spacing would do: [waves-under-load](waves-under-load.md) tried 0.3 ms.

**In a wave**, never waiting halved the median and made the p99 worse: a third of a hot stream's loop went on system calls. Letting a loop be 60% busy instead of 45% showed no gain, in two runs against one, and was taken back.
