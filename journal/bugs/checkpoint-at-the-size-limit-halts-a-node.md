# A checkpoint of exactly the largest size halted a node

Found by an outside test of the feed's fixes, by a model. No release had it.

**How it showed.** A worker's token stored a sound checkpoint in the form of 0.4.0, of exactly the largest size, and started a worker over HTTP. The node exited with 70.

**The cause.** [Checking every checkpoint](forged-checkpoint-reads-other-tenants.md) put a bound on its size. The worker checked it again each time that it decoded its own copy, to which it had added the group's incarnation. That copy was over the bound, and the exception ended the node's client loop.

**The fix.** A checkpoint is checked once, when it is read from its stream, where a fault ends only that worker. The worker's own copies are decoded without the bound.

**Test.** `FeedGroupLifeTest.aCheckpointOfTheLargestSizeIsTakenUpThoughItGrowsWhenItIsSaved`.
