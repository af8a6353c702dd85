# An append to a settled stream was answered after 9 s while the registry was down

**What.** Four appends at factor 3 took 8.8 to 9.2 s, each begun within about 2 s of the registry's death. The two that were traced were stored
within 0.1 s, and other requests to those streams were served meanwhile.

**How found.** Fault runs at 52950a3: seeds 21, 36 and 37, on machines of 8 cores. It had not shown on 32. Confined to 8 with `taskset`, and with a
client that logged every attempt, seed 36 showed it in its first episode:

```
   +0 ms  to 1            Redirect(nobody, maybe stored)     the leader has written the append, and resigns
  +85 ms  to 4, insisting Redirect(1)                        a majority says that 1 is alive, and should lead
 +249 ms  to 4, insisting Redirect(1)                        but the client has passed 1 over
 +418 ms  to 6, insisting Redirect(1)
 +503 ms  to 5, 2, 2, 2, 3, 5, 5, 2, 2: outsiders, each of which waits up to a second for the registry and refuses
+9374 ms  to 1            Appended
```

**Three faults in a row.**

1. *A healthy leader resigned.* It noted its headway only while it had work. So after 1.2 s of quiet, an append that was still uncommitted at the next
   tick looked like 1.2 s without headway. This has nothing to do with the registry, and happened all the time, at the cost of a few round trips.
2. *The client would not go back to a node that it had passed over*, though both other members named it, until it had also asked an outsider.
3. *It waited out refusals among the outsiders*, as it does at an overloaded leader. Twelve setbacks at about a second each are the 9 s.

**Now** a leader's patience starts with its work. The client returns to a leader that another member names, and gives an outsider one attempt.
`RegistryOffThePathTest` tells the story in the simulator. With the node and client of 52950a3, its first seed answers an append after 9.06 s.

One-minute runs of seeds 36 and 37 on an oversubscribed machine then failed AVAILABILITY in other ways ([the client's new window](../client-overload.md),
[a read that chased the tail](read-chases-the-tail.md)). After those changes it held in one run of each, though 37 broke P1, with a stream that ended inside an append.
The 30-minute runs are still owed.

**The first change treated only the third**, from the node's side: it redirects where it refused, and waits 50 ms once the registry has been silent.
That is enough to pass the scenario. But it took a slow registry for a silent one, and sent creations away from their homes, which now has a test too.

**What it taught.** The registry was only what made a common detour expensive. The simulator missed it because it bounded each answer of a node, and never
a call as the client sees it. Reading the code gave only guesses; a log of one call's attempts gave the answer.
