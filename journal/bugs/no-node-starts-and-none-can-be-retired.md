# After a power cut that one machine did not survive, no node started and none could be retired

**Found by.** A tester who attacked the core.

**How it showed.** Three nodes, each with some stream at factor 1, lost power, and one stayed dead. The other two waited for it as their witness, and so served nothing, not even streams at factor 3.
Their logs said to retire it, but `node retire` could not be run.

**Cause.** The [witnesses](old-disk-passes-for-good.md) caused it. A node that has not booted passes no request on, and the command line could reach the registry only through a node.

**Fix.** `node retire --registry` asks the registry itself, and the log line says so. On a secured cluster it takes a node's certificate, since the registry accepts no other. Who may speak to the registry has not changed.

**Test.** `RetiredDiskTest.aNodeIsRetiredThoughNoNodeServes`.

**Cost.** One more option. The wait itself remains, as a known issue: the nodes that are left cannot know what the dead one alone had witnessed.

**Since then.** Such nodes [start anyway](../starting-without-witnesses.md), and only their streams at factor 1 wait.
