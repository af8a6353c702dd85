# One dead stream or large upload failed a TypeScript client's other calls

- **Found by** an outside test of the clients, by a model.
- **How it showed.** Beside 100 reads a second of a dead stream, 47 of 80 appends to a healthy one failed, and one with a deadline of 3 s took 17 s. Sixty appends of 900 KB on a link of 20 Mbit/s all ended "unknown".
- **Cause.** All attempts waited in one queue, with no deadline, and only retries were rationed. Every body was given time as if it had the link to itself.
- **Fix.** Streams take turns, a waiter leaves at its deadline, and all attempts at failing streams share half of the slots. Stuck reads make way when slots are short. The bytes of large bodies in flight have a bound that follows the link. See [the design](../typescript-failover.md).
- **Cost.** An answer that is still arriving now ends at the call's deadline too.
- **Test.** `typescript/test/isolation.test.ts`.
