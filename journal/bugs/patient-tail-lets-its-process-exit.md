# A TypeScript program exited while its tail was waiting

**Found by** an outside test of the clients, by a model. The fault was never released.

**How it showed.** A program followed a stream with `tailPatienceMillis: Infinity`. The stream was down, and the client's node then restarted. The program exited with 0, and its loop neither ended nor threw.

**Cause.** The pause before a refused tail's next attempt was a timer that does not keep Node.js running. With no connection and no timer of patience, nothing else did.

**Fix.** The timer keeps the process running. The client's other timers of that kind only watch requests, whose sockets do that.

**Cost.** A program that closes its client during such a pause ends up to 0.75 s later.

**Test.** "a patient tail keeps its program running while it has no connection", in `typescript/test/isolation.test.ts`.
