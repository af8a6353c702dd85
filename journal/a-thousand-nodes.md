# A wave on 1,000 nodes

**The questions.** Does a wave onto new nodes end among 1,000 real processes, where [the last one](full-size.md#1000-nodes) did not? Is a lost machine then repaired, and is everything read back? How many peers, how much memory and how much idle processor time does a node have there?

One machine cannot answer them, since 1,000 nodes need 300 GB of memory and 50 cores at rest. The simulator shows such a wave ending, but its registry and its sockets cost nothing.
