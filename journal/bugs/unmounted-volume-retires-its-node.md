# Two starts on unmounted volumes lost replicated streams

**What.** An empty directory under a known name retired the old id at once. Two nodes that started before their volumes were mounted so made every stream that they shared "lost", though no disk was harmed.
At factor 1 one such start was enough. A check from outside found it; the simulator had only disks that were empty for good.

| option | why not, or why |
|---|---|
| Undo the retirement when the true disk returns | Replicas prove themselves without a retired peer, and the registry forgets what it must drop; the model assumes that it never counts again. Worse, the stand-in inherits the slots and takes new streams onto the root disk, and those are lost when it gives way. |
| Refuse only if a stream at factor 3 would be lost | Leaves factor 1 exposed, which is where every stream begins. And the first empty start still gives up a good copy while another member is down, perhaps for good. |
| Always refuse, as Cassandra does without `replace_address` | Replacing one disk of a healthy replicated cluster needs no command today, and is safe. |
| Refuse unless each of the node's streams has a majority up without it (chosen) | The start then costs a repair at worst. Old and damaged directories take the same path, since the wrong volume may have been mounted. |

**The node exits rather than waits.** A process that waits holds the directory under the mount point and never sees the volume. One that exits is restarted by its supervisor, and comes up once the volume is there.

**`--replace-lost-disk`** is the operator's word in advance, and turns the rule into the second option above. Local clusters and the simulator's random runs use it, since their disks are emptied on purpose.

**What it taught.** An empty directory shows that the disk is not here, and not that it is gone.
