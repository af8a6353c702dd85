# Half of an append was stored

**What.** When a log's events moved into one array, it stopped knowing where each append began, and cut pieces at any event. A follower got the first
of two pieces, won the next election, and committed part of a 50-event append. The retry was then refused for ever, since some of its ids were in use.
It was on the main branch for about 70 minutes.

**How found.** The simulator, 2 seeds in 8,000, and only through the retry; then a fault run, whose checker saw a stream end inside an append. The
1,500 and 2,500 seeds that I ran before landing the change had passed.

**Fix.** Only committed entries are cut to size (`StreamLog.runEnd`). What is uncommitted is bounded anyway. That [was not enough](recovery-inside-an-append.md).

**What it taught.** The old list of runs kept an invariant that nobody had written down. A change to the log needs tens of thousands of seeds, not a minute's worth.
