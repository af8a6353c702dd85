# Two replicas disagreed about an event's time

**What.** A leader stamps an append's bytes in place, and the same array then lives in its log. When its ballot changes, unanswered
appends are tried again and normally found by their ids. After a jump of the clock the ids had been forgotten, so the append was
stamped and written a second time, which also changed the first copy: on the leader only.

**How found.** The simulator, 1 seed in 12,000: "the time of event 34 changed" (P2). The duplicate itself is excused under a wild clock;
the difference between replicas is not.

**Fix.** Ids are not forgotten while an append is unanswered, and an append that was written before is stamped on a copy.
Ids have since come to [expire by the monotonic clock](../clocks.md), which replaced the first of these.

**What it taught.** "Before anyone else holds the block" was true when it was written, and stopped being so when requeueing was added.
The same run found a request that waited for the registry twice, one second each time, and so missed P4's two seconds.
