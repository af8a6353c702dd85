# A restarted owner waited for witnesses that reached only the registry

**Found by** a review of the known issues of 70ac8b2b.

**How it showed.** A node crashed under load, and its links to its witnesses were cut. Its streams at factor 1 waited for as long as the cut lasted, although all of them reached the registry.

**Cause.** A witness counts only once it has handed back the events of the owner's last flush, and that went only by the direct link.

**Fix.** A witness that is asked to testify, and gets no answer from the owner, leaves its statements with the registry (`HandBackRelay`). An owner that awaits testimony fetches them with each heartbeat, and answers the same way.
The registry keeps the letters in memory, up to 8 MiB, and logs nothing (`Mailbox`). The rules of the hand-back are unchanged, and already allowed for messages that are lost, late or repeated.

**Rejected.** The existing relays need a third node that reaches both, and a cluster of three may have none.

**Tests.** `HandBackTest.aWitnessThatCannotReachTheOwnerHandsItBackThroughTheRegistry`. Two tests there that need a witness with no way to hand back now cut it from the registry too.

**Cost.** Two new queries, which wait for the third cluster version. Events now pass through the registry's memory in this one case. The wait of up to 2 s after a crash remains, since the owner cannot know without the exchange that it has those events.
