# A node was reported proven, and some of its streams then could not lose a peer

**What.** A node was killed and started again, and the cluster reported every node proven. 1.4 s later, and 6.5 s after that start, another node was cut off, for 7.8 s. Of 427 settled streams at factor 3 that
were asked for meanwhile, 34 served nothing until the cut ended. The others took 0.7 s at most. No answer was wrong.

**How found.** `faults run --seed 63 --extended --rate 2000` at 1dc18a0, in one of its 122 episodes.

**Cause.** A node said that it was proven once its bulk comparison had ended. Replicas that differed still need a round that all members accept, and
cannot have it with one away. The one error that names a quorum lists both nodes. Such a wait is a [stated limit](../../docs/reference/guarantees.md#limits), but nothing showed that it might come, and `node safe-to-restart` went by the same report.

**Fix.** A node is proven only when [every replica is](../statuses.md). We first took this for a cost in time. It could also lose data, if an operator replaced a disk on the word of that flag.

**What it taught.** One flag for a node cannot speak for a proof that is made stream by stream.
