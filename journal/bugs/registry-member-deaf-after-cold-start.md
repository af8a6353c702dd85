# A registry member rejoined after a cold start, and then heard no leader

**What.** All three members are killed and started. Two elect a leader, which removes the third's old id and adds its new one. The third
logs that it votes, but its log stops short of its own addition, and it stays out for as long as it was watched (3 minutes). The other two
carry on, with no member to spare. `Admission` does not begin again, since the leader lists it as a voter. Longer timeouts did not help.

**How found.** Fault runs at 52950a3: seeds 21 and 22, and power-loss seed 24. Each time the member had waited over ten seconds for the
others. 27 such restarts with Ratis's logging on did not show it.

**Open.** The leader seems to stop sending to that member. Why is not known.

**Mitigation, not enough.** A member that has applied nothing for 16 s, while a leader answers its probes, now joins again under a new id
(`Admission.isLeftBehind`). That treats the symptom. At b37f489, seeds 21 and 22 each provoked the fault within five minutes, and both times
the member came back.

**Still open.** Later in seed 22, a member that was killed and restarted in a storm never got back in. The leader removed its old id and, 100 ms later, logged
the addition of its new one; the member was then told for over two minutes that "a change of the registry's members is under way". It looks like the same
fault, a moment earlier, where the watchdog does not reach. In the cases examined the addition followed the removal within about 0.3 s, at the same address.
Look first at what Ratis's leader does with its connection and its appender then.
