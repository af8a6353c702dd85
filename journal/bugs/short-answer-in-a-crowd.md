# A busy node's HTTP answer looked like the end of the stream

**What.** To [bound its memory](slow-tails-exhaust-the-heap.md), the n-th read at a time stopped after 16 MiB / n: with 3,000 at once, after the first page past 5.5 KiB. A page can be that small
when a stream is part sealed, and nothing in the answer told it from the end. The documents allowed this, but the fault run's check of P2 does not, and few clients would.

**How found.** By reading the documents against that check. No run is known to have met it.

**Fix.** The share now bounds only a step, and the read goes on, counted, or is refused (`Gathering`). An answer that stops at 4 MiB has `"more": true`. The check is unchanged.

**What it taught.** Overload may change how long an answer takes or whether it comes, never what it says.
