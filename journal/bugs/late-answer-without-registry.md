# An append to a settled stream was answered after 9 s while the registry was down

**What.** Four appends at factor 3 took 8.8 to 9.2 s, each begun within about 2 s of the registry's death. The two that were traced were stored
within 0.1 s, on streams that had moved a few seconds before, and other requests to those streams were served meanwhile. In one of those outages
at least six HTTP requests to settled streams also ran out of time, on a node outside their final quorums. The runs do not time HTTP during faults.

**How found.** Fault runs at 52950a3: seeds 21, 36 and 37. The last two, with `--episodes kill_registry,kill_everything`, showed it in their first episode.

**Open.** A guess, not tested: a node without a copy holds the request while it waits for the registry, and the caller stays with that node.

**A change that may not be the cure.** The guess was true of the code. A node that could not learn of a stream waited a second for the registry and
then *refused*, and a client waits out twelve refusals before it tries elsewhere. Now the node redirects, and once the registry has been silent it waits
only 50 ms. In one pair of one-minute runs of seed 37, appends that ended unknown fell from 11,004 to 4,627. But neither run showed the 9 s answer, and
this does not explain an append that was stored at once. Treat it as open until the 30-minute runs pass.
