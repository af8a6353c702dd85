# HTTP answered late on a node that had just started

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** Under faults, a few requests in 250,000 were answered after 2.3 to 2.5 s, where 2 are promised. Each had gone to a node that had begun to serve within the last two seconds.

**Cause.** Such a node answered nothing for one or two seconds. It had been started with `--no-warm-up`, beside seven other processes on six cores. And a request's 1.8 s began only when the node read it:
two appends that were sent 150 ms apart ran out of time in the same millisecond.

**Fix.** The deadline runs from when the request reached the machine (`Requester.timeLeft`). A request that is late already gets a sixth of it.

**Test.** `RequesterTest`.

**Cost.** A node that is behind answers 503 or 504 sooner, where it might have succeeded late.

**What remains.** A process that gets no CPU for two seconds is late whatever its deadlines.
