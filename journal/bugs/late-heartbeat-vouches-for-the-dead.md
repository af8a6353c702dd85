# A dead node's late heartbeat let its peer be retired without force

**Found by.** A tester of the fixes to `node retire`.

**How it showed.** Two members that alone had some events died together, one of them while cut off from the registry. When the link healed, TCP delivered its last heartbeat, and the registry took it for up.
The other was then retired with no `--force`. The first came back on a slightly old disk, and the events were gone unnoticed.

**Cause.** The registry [waits for a peer to outlive the node](force-misses-a-peer-that-just-died.md), and judged that by when a heartbeat arrived.

**Fix.** A peer has outlived the node only after 2 s of heartbeats with no gap of over 1.5 s. That [was not enough](retirement-trusts-the-last-heartbeat.md), and has been replaced.

**Test.** `RetirementTest.aHeartbeatThatWasHeldUpDoesNotShowThatAPeerOutlivedTheNode`.

**Cost.** A retirement waits until the peers' heartbeats are steady. A node's row has one more number.

The same tester found that the refusal said that no stream would serve after `--force` until it was recovered. Those at factor 1 that only lose a witness do, and it now says so. `WitnessAssignmentTest` checks those words.
