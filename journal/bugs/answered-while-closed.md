# A conflict was answered while its stream was still closed

**What.** In fault-run seed 582267 at 5ccd80d, a settled stream took no appends for a whole registry outage. A conditional truncation of it had been answered with a conflict 7 ms before the registry was killed.

**Cause.** A conditional change first makes sure that the registry answers, and then closes the stream to appends. An append that arrives between the two makes the condition false. The leader then answered the conflict and asked the registry
to reopen the stream at the same moment, so the caller had its answer while the stream still depended on the registry. `ChangeInDoubtTest` reproduces it by sending the append as the lookup arrives.
Our first attempt at a reproduction varied the append's delay in whole milliseconds, and never hit the gap.

**Fix.** A change that is declined on a closed stream now waits for the new epoch, as a change that is made always did. Once a caller has been told of a conflict, its request holds no appends. One that is refused, because the registry did not answer, may still.

**Not chosen.** The leader could reopen the stream by itself when it knows that it proposed nothing. But a successor cannot know that, and the rule that only a new epoch ends a joint ballot is one that the model checks.
