# One listener's Error closed the whole client

**Found by.** The outside review of `90fe847`.

**How it showed.** A listener overflowed its stack on a deeply nested event. The client's I/O thread died, its other subscriptions ended, and every later call was refused.

**Cause.** `Subscription` caught only `RuntimeException` and `AssertionError` around its listener.

**Fix.** It catches every `Throwable`, and ends only that subscription.

**Test.** `SocketsTest.aListenerThatThrowsAnErrorEndsOnlyItsOwnSubscription`. **Cost.** None.

**A second way.** The handler put the exception into a message, which runs the application's `getMessage`. If that threw too, the thread died as before. Describing it is now guarded.
A listener that set the thread's interrupt flag made the selector spin for ever, so the loop clears it. Test: `SocketsTest.soDoesOneWhoseExceptionCannotBeDescribed`.
