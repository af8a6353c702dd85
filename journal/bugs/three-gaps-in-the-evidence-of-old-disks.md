# Three gaps in the evidence against old disks

**Found by** the models of the registry's rules. None was seen on real processes. Each has a test that failed before its fix, and none costs speed or changes a format.

**A reverted machine whose first heartbeat had exactly the last lost number was never found out.** The registry looked for forgotten answers only in a heartbeat with a higher number, and its answer to this one brought the node up to date.
It now looks in one with the same number too (`NodeRegistration.hasForgottenAnswers`). A sound heartbeat that arrives twice names the same position both times, so it passes.
Test: `NodeRegistrationTest.aHeartbeatThatReusesTheLastNumberAndHasForgottenAnAnswerExposesItsNode`.
The node still escapes if the answer to a lower number is held up until it has reached the lost one, and all its heartbeats between are lost.

**A witness could overwrite the events of its last word.** A start is not told of the closed panels of retired nodes. So a witness that had testified and then restarted stored a further statement of a retired owner that still ran, in place of the events that a recovery needs.
It now stores nothing of a node that it knows to be retired (`WitnessServer`). It did not answer such a node before either.
Test: `HandBackTest.aWitnessThatRestartsAfterItsLastWordStoresNoMoreOfTheRetiredOwner`, which delivers the statement itself. Three tries with an owner that was cut off or paused did not show the fault. By reading, such an owner sends only to witnesses that answer its pings, so it takes a machine whose timer stood still.

**A recovery could take an old directory for whole at factor 2.** One member was retired by force, and the other rebooted on an old copy before it heard of that, stopped cleanly and was retired too. The recovery held the missing proof only against members that were not retired.
The first node's last word now names such a peer (`RetiredDisks.unprovenPeersOf`).
Test: `ReturnedDiskCheckTest.norIsOneThatRebootedBeforeItHeardOfTheRetirementAndWasThenRetiredToo`.
