# A cluster that fell behind never came back

**What.** At 30,000 appends a second over a million streams, goodput fell to nothing and stayed there. Four things fed each other.

1. A leader noted its headway only while it was being ticked. After 1.2 s of idleness, the first append that was still open at a tick made it look stuck, and it resigned.
2. Each canvass and election asked again every 100 or 200 ms, though nothing had been lost: the first question was only waiting in line.
3. Open requests were bounded by memory, which allowed a queue of 20 s. All of it was served, after its clients had given up.
4. Every open leader was visited at every tick.

**How found.** `saturate.json` gave no result; a profile showed the loop in `PreVote.ask`. The first cause was found apart, as the trigger of the
[nine-second append](late-answer-without-registry.md).

**Fix.** Headway counts from when the leader has something to do. Nothing is sent again until a later ping has come back without the answer
(`Peers.hasEchoed`). A shard admits about as many calls as it served in the last 300 ms (`Intake`), and reads wait in a short queue of their own.

**What it taught.** A timer that resends is a load that grows with the delay. And the simulator's processor is infinitely fast, so 100,000 seeds said nothing about it.
