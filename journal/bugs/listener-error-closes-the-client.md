# One listener's Error closed the whole client

**How it showed.** A listener overflowed its stack on a deeply nested event. The client's I/O thread died, its other subscriptions ended, and every later call was refused.

**Cause.** `Subscription` caught only `RuntimeException` and `AssertionError` around its listener.

**Fix.** It catches every `Throwable`, and ends only that subscription.

**Test.** `SocketsTest.aListenerThatThrowsAnErrorEndsOnlyItsOwnSubscription`. **Cost.** None.
