# A linearizable read could stop a registry member for ever

**What.** Reads share rounds with the leader, and the end of one round began the next. Ratis ends a round on the thread that
applies commands, holding its queue of reads. Beginning one hands the request to another thread and waits for it, and that
thread needs the same queue. The member stayed up and applied nothing more.

**How found.** The registry's benchmark hung in three of its first five runs on real members. Thread dumps of two showed the
cycle. It needs a read that waits for a command, with another read behind it, which no scenario test had produced.

**Fix.** Rounds and commands now continue on the registry's own threads. `RegistryServerTest` has reads that overlap
commands; with the fix undone, it did not finish.

**Taught.** A method named `...Async` may still block. Never call a library from its own callback.
