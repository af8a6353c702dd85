# A frozen bucket held a command for seven minutes

**Found by** an outside test of the libraries, by a model, at 23fa5ce3.

**How it showed.** With the server paused, `backup verify` took 405 s to give up.

**Cause.** `Retries` counted twelve attempts and no time, and each waited 30 s.

**Fix.** The repeats of a request may take 25 s in all, pauses apart. The first attempt does not count, so a long upload that is cut off is still repeated.

**Tests.** `RetriesTest`.

**What remains.** A write to a socket has no timeout, so an upload that stalls half way ends only at its limit of five minutes, and is tried twice.
