# A tail went silent on an owner that never heard of its own promotion

**What.** A lone owner asks the registry to move a stream to other nodes, and is cut off before the answer. The new quorum takes appends. The owner goes on leading under its joint ballot,
and its tails wait for as long as the cut lasts. No answer was wrong, but P7 was broken.

**How found.** Seed 1078221, one of 100,000, in the independent check of `1dc18a0`.

**Cause.** Two short cuts for factor 1: a sole owner never gives up, since it has nowhere to send anyone, and its tails are not patrolled, since nobody can depose it. Under a joint ballot
neither is true, and a new quorum tells only those whom its record lists.

**Fix.** A leader that has tails under a joint ballot confirms it every half second. It then either learns the new record or makes no headway, and in both cases ends its tails.

**What it taught.** "Factor 1" is a fact about the record, and under a joint ballot the record may already be another.
