# A frozen bucket held a command for seven minutes

**Found by** an outside test of the libraries, by a model, at 23fa5ce3.

**How it showed.** With the server paused, `backup verify` took 405 s to give up.

**Cause.** `Retries` counted twelve attempts and no time, and each waited 30 s.

**Fix.** The repeats of a request may take 25 s in all, pauses apart. The first attempt does not count, so a long upload that is cut off is still repeated.

**Tests.** `RetriesTest`.

**An upload that stalled half way** still held a command for ten minutes, since a write to a socket has no timeout, and only the attempt's limit of five minutes ended it. Each upload now runs on a virtual thread, which `UploadWatch` interrupts once the body has stood still for 30 s. `UploadWatchTest` shows that, and that a slow upload goes on.
