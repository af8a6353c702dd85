# Readers of tails held each other up in five ways

**Found by** an outside test of the new bound on the memory of tails. No release had these.

**How it showed.**

1. Beside 60 slow readers, a fast tail of another stream waited 21 s for one event.
2. A client that caught up on 1,000 streams over 20 Mbit/s had 705 subscriptions evicted.
3. In a busy set, a quiet tail that had once brought 128 KiB got nothing for 40 s.
4. After a brief shortage, 1,500 tails of one stream stayed up to 11 s late.
5. A pause of the node for 4 s evicted a quarter of 400 sound subscriptions.

**Cause.** In the same order: slow readers could hold all the memory; a stall was judged for each call, though calls take turns on their connection; a tail's turn was never begun anew; a reader that came to share its batch kept its reservation for 3 s; and the node's own standstill counted as its readers'.

**Fix.** A quarter of the memory is kept for readers that keep up. A call on a busy connection has 60 s before it counts as stalled. A pause ends a tail's turn, and a shared batch ends a reservation. After a standstill nobody is judged for 3 s. A new reader that has waited 15 s behind stalled readers of its own caller is evicted with them, since a crowd of 5,000 would otherwise take minutes to clear.

A first version made "new" and "keeps up" two values of one state. On a slow machine new readers then passed for ones that keep up, and were never cleared. Another took a connection for busy once any call had finished a slice. But a thousand calls advance together, so none finishes one for seconds, and 221 were still evicted.

**Tests.** Five cases of `TailMemoryTest`. `SharedTailsTest` checks that tails take turns, but passes with the third fault, which only the outside script shows.

**Cost.** Readers that are catching up have three quarters of the memory.
