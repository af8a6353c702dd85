# The first upgrade

**The problem.** Every build refused the data of the one before, and one number versioned clients, peers and the registry alike. Once fc342921 was released,
every fix that touched a format or a registry rule would have stranded its users' data.

**Rolling, or one restart?** Rolling from fc342921 means keeping its peer messages and its agreement on time beside their replacements. We chose one restart
of the whole cluster, and froze only the client protocol.

**How the cluster version rises.**

| option | why not, or why |
|---|---|
| An operator's flag or command | A restart would then not be all that it takes, and new nodes would have to work under the old rules meanwhile. |
| A logged request that a new leader proposes first | Every path to the log (ticks, batches, status barriers) must wait for it, also after a failed proposal. |
| **Each command ends with its version** | One byte for each command, and nothing to order. The release's commands end one byte earlier, and so read as version 1. |

**A lone process must change nothing.** The first idea was to raise a node's format when the registry answers its boot. But a node replays its journal before it
asks, and a long replay spills sealed states to disk. So a node with an old directory first asks the registry for its version, and only then raises the format and
replays. A member opens its log before it knows of any other, and applies what was committed, which could trigger a snapshot in the new format. It now makes none
for the release's commands.

**What to pin.** A digest of the registry's final state would miss a command whose changed effect a later one overwrites, though a real log can end anywhere, and it
would not say what differed. So the release itself wrote a transcript, with the rows of every command, and the test compares them one command at a time.
Re-encoding a message proves little, since two swapped fields of one type round-trip. So the samples of the client protocol pin each field's value too.

Building the release in CI would need the repository's history and two more minutes. The client's two jars are committed instead, and CI checks that lone processes
change no byte. That the real release then starts on those directories was checked by hand.
