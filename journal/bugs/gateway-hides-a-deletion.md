# The gateway never told a watcher that its channel was deleted

**Found by** an outside test of the gateway.

**How it showed.** The connection was closed with no answer, so an `EventSource` came back for ever.

**Cause.** A tail's failure destroyed every response, also those that had not begun.

**Fix.** A channel that fails before it has opened answers 410, or 403.

**Test.** The case of a deleted channel in `gateway.test.js`.

**Cost.** None.
