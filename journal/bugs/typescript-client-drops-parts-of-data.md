# The TypeScript client dropped parts of an event

- **Found by** an outside test of the clients, and by reading.
- **How it showed.** A `Map` inside an event's data was stored as `{}`, and `NaN` as `null`. A type or metadata that was a getter of a class was left out.
- **Cause.** Only the outermost value was checked before `JSON.stringify`, and the event was copied with a spread.
- **Fix.** The client walks the whole value, and refuses any part that JSON would lose. That includes an object that has only getters, as over private fields. It reads an event's fields by name.
- **Tests.** The cases in `typescript/test/input.test.ts`, and the metadata's case in `cluster.test.ts`.
