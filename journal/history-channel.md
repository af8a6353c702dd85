# History's own channel

**Problem.** Half the processor time of a copied byte fell on the event loops, and its pieces shared a connection with appends. An [import](catch-up-path.md) ended whenever a spill overtook it, and began again only with
8 MiB left, so most of a paced copy went through the journal after all. Merges then wrote it again.

## Options

1. **A protocol of its own**, in which a worker at the target writes tables and publishes them. This was the plan. It has six obligations: publishing only under the present plan and ballot, atomically with the state, and after any
   pending cut; boot checks; shunning; room. `Acceptor` and `Importer` already meet all of them, so each would have been written twice. Not built.
2. **Files of values, which the index points into.** A byte would be written once for good, but it needs a second garbage collector, for deletion and damage too. Not built.
3. **A second transport for the same messages** (chosen). The loop builds a message that holds references. Another thread encodes, checks and sends it, and its twin decodes it. The target's loop checks the ballot, notes the events'
   ages and hands the references to storage. The protocol has always allowed loss and reordering, so no rule and no model changed.

Three things go with it.

- **The leader says what is history, and which piece is the last.** The target no longer guesses, and queues nothing. Only the last piece brings a spill forward. The leader waits for that once, and sends the rest the ordinary way,
  so a hot stream's convergence no longer depends on how long a spill takes.
- **A lost piece resumes from what is staged**, not from what is durable, which may now be 15 s behind.
- **Merges adopt tables.** A spill gives a stream of 1 MiB or more its own table. That is done in the spill and not in the import, so a hot stream's ordinary appends gain too.

## Measured

Three nodes shared four cores of a machine that was overloaded, which makes processor time unsteady: the code before took 16 ns when it was studied, and 17 to 35 here. Sixty streams of 8 MB went from factor 1 to 3 in about 18 s,
after a smaller wave to warm up. The figures are nanoseconds for a copied byte, over all nodes, until merges had ended.

| | all | loops | channel | reading | spills | merges | journal | the rest | times written: journal + spills + merges |
|---|---|---|---|---|---|---|---|---|---|
| Before | 35.4 | 8.0 | | 2.0 | 5.1 | 9.8 | 2.2 | 8.4 | 0.58 + 1.04 + 1.54 = 3.2 |
| After | 17.4 | 1.6 | 2.0 | 1.0 | 3.7 | 5.8 | 0.2 | 3.1 | 0 + 1.04 + 0.79 = 1.8 |
| Before | 25.6 | 7.8 | | 1.8 | 3.4 | 5.8 | 2.1 | 4.7 | 0.64 + 1.04 + 1.55 = 3.2 |
| After, with the pacer that goes by clients' waits | 20.9 | 2.9 | 2.4 | 1.0 | 4.1 | 6.7 | 0.3 | 3.4 | 0 + 1.04 + 1.19 = 2.2 |
| Before | 17.5 | 4.7 | | 0.9 | 2.3 | 4.6 | 1.6 | 3.4 | 0.68 + 1.04 + 1.54 = 3.3 |
| After, the same | 22.8 | 3.1 | 2.8 | 1.2 | 4.7 | 7.0 | 0.3 | 3.7 | 0 + 1.04 + 1.19 = 2.2 |

The rows are in the order of the runs. The rest is the collector, and handing seals to the buffer. "After" also has that day's other changes to the loops.

No copied byte goes through the journal any more, a byte is written 1.8 to 2.2 times instead of 3.2, and the loops do less in every pair of runs.

**The aim of 6 ns is missed, and these runs show no gain in the total at all.** In the last three it is higher. Even writes take back what the channel saves: a byte that a spill or a merge writes costs up to twice what it did.
A profile found little in Java, so the rest is presumably in the kernel: a piece of 128 KiB wakes about eight threads on its way, and each piece on disk is flushed ([even-writes.md](even-writes.md)). Larger pieces should halve both, and
would undo the evenness that they are for. All sixty streams were copied at once, so few had 1 MiB in a spill. Copying fewer at a time would let merges adopt the rest.

We later [stopped flushing each piece](journal-at-saturation.md), and that showed no gain here either: a like wave cost 26 ns before and 30 after, in one run each on a machine that was more overloaded still, counting what the nodes do at rest.
A profile had a third in the loops, a fifth each in spills and the channel, and a tenth in reading, with no method over 2%. A wave of a gigabyte is only 8,000 pieces, so each probably meets cold caches and code that is hardly compiled.

At first pieces travelled uncompressed, since both ends must look at the events anyway. Now a block that holds only that stream's chunks goes as it lies on disk, and the target stores those bytes (`ChunkTransfer`). It expands them to check them,
which costs about half of the compressing that it is spared. Blocks that a piece's ends cut, or that several streams share, still go expanded. The gain in processor time was not measured.

## Wrong guesses

- That the target could keep answering probes while it stores. It can, but the leader then never saw a stall, and a move onto a disk that could not spill would have waited for ever. The wait for the last piece now counts as a stall.
- That a stream whose start is deleted was imported. Its first piece has a gap and goes through the journal, so its log did not end in storage, and neither did it for any later piece. The first staged piece now seals what came before.
