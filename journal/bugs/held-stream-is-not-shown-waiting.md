# A stream that took no appends after its recovery was not shown as waiting

**Found by.** A review of the statuses against P9, and then the simulator.

**How it showed.** A recovered stream with a count or a short age limit [refuses every append](retry-of-a-hidden-event.md) for up to four minutes. The cluster was called healthy meanwhile, with nothing waiting.

**Cause.** The registry derived "waiting" only from the states of nodes.

**Fix.** It now keeps a table of these streams for as long as the hold can last (`HoldTable`), and counts, lists and explains them as waiting. It works out the end as the nodes do, from the loss and from when they started, to within about two seconds.
A stream whose hold refuses only the appends that have no expected position is not counted, since it serves reads and every other append.

**Test.** `HeldStreamTest`. A fault run waits for a healthy cluster between episodes, for less time than a hold. For four minutes after a recovery it now accepts that stream as waiting, if the registry gives the hold as the reason and an append is refused for it (`HeldStreamExcuseTest`). Its survey of waiting streams judges the held ones by an append.

**Cost.** The cluster is not healthy during such a hold. The registry has a new kind of row, and a node's row has the time of its boot. Older rows still open.

**A mistake in the fix,** which a tester found. The end was worked out from the latest start of any member, so a stream stayed listed after a follower's restart. It now goes by the member that leads (`aFollowerThatHasRestartedDoesNotKeepItListed`).

**A second one,** which another tester found. The registry only guesses who leads. When the first member was up but cut off from its peers, a restarted follower held the stream while it was not listed.
Each member now says in its answer to an inspection whether it would hold the stream, and the leader's word decides the list. The count includes the stream whenever its first member is not ready and another would hold it (`butItIsShownAsWaitingOnceThatFollowerLeadsIt`). This took wire version 8.

**Later.** The hold is gone, and [the recovery waits instead](../recovering-streams.md#waiting-instead-of-holding) (`RecoveryWaitTest`).
