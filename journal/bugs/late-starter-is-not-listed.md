# The streams of a node that starts late are not listed as waiting (open)

**Found by.** The simulator, with seed 9842699.

**How it shows.** A node lost power and started again with a clock that was twelve minutes fast. It served only after twelve seconds. As it began to, eight streams had not served for some seconds, and the registry showed the node as up and did not list them.

**Cause.** Not established. Such a node [waits before it believes the agreed time](paused-registry-takes-the-time-back.md), and presumably counts as up meanwhile. No fix was tried.

**Test.** `testing/known-issues/late-starter-is-not-listed`.

**Later.** [Ages without a time of day](../ages.md) removed the cause, and what was still open here. `ManyWrongClocksTest` and `AgreedTimeTest` have the cases.
