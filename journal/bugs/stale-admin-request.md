# A paused node woke and replayed an old admin request

**Found by.** The outside review of `90fe847`.

**What.** An operator's program retired the dead n2 and was told "done". A new n2 started. Then n3, which had been paused meanwhile, woke, and the new n2 was retired. In the same way a wave that had been resumed and then paused ran again.

**Cause.** The client repeats a request through another node when the first is silent, and the first copy stays in that node's socket. Most changes carried nothing by which the registry could tell a late copy, and a retirement named its node only by name.

**Fix.** The client first gets a ticket for each change, and the registry applies changes once, in the order of their tickets, and to the node that bore the name when the ticket was given. See [registry.md](../../docs/design/registry.md#admin-changes).
HTTP, the console and the command line all go through that client. A node is not involved, so it does not matter where a copy lies or for how long. An HTTP request gets its ticket only when a node reads it.

**Tests.** `SequencerTest`, and `OutcomeTest.anAdminChangeIsRepeatedUnderTheTicketThatItWasGiven`. The model does not cover admin requests.

**Cost.** An admin change takes two round trips and two commands of the registry. There is a new request, a new reply, and two new kinds of row in the registry; an older directory still opens.
