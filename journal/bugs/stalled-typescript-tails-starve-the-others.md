# Stalled TypeScript tails starved the others

- **Found by** an outside test of the chat gateway, by a model.
- **How it showed.** Twelve watchers stopped reading. A fast watcher of another channel then got 110 of 500 messages a second.
- **Cause.** Paused tails kept their queues. While those held over 64 MiB, every other tail was paused at its second event. An event counted once for each tail that held it.
- **Fix.** `Backlog` takes the newest events from the tails that hold most, which fetch them again from their checkpoints. Every tail may hold 256 KiB, and a shared event counts once.
- **Tests.** The last two cases of `typescript/test/isolation.test.ts`.
