# The registry stops if a suspended member returns while another is down

This one is open.

**Found by.** A tester who attacked the operator's tools. [The design](../registry-restarts.md) had named this price, but the README had not.

**How it shows.** One member of three is away for over ten seconds, and is suspended. A second dies, and the first returns. The two that run have sound disks and reach each other, and the registry does nothing until the second is back. Settled streams go on.

**Cause.** Suspending leaves two voters, so both are needed, and only a leader can give the vote back.

**Why no fix is possible beside the suspension.** Say that A is suspended, B is dead, and A and C go on. A then dies, B returns, and C reboots on a disk from before A came back. B and C now hold the same bytes as if A had never returned.
The suspension promises that they go on in that case, and they would then lose all that A and C committed. Without suspension, any reboot beside a long-dead member would stop the registry, which is the likelier fault. The promises ask for both, and one of them must give way.

**What an operator can do.** Start the member that died. If it is gone for good, follow what `/healthz` of the others says.

**Test.** `bin/known-issues suspended-member-returns-as-another-dies`, which is expected to fail.

**Why `cluster vouch` does not end it.** It speaks of the past, and the restore in the argument above comes afterwards.
