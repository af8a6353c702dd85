# Truncating before position -1 deleted the whole stream

**What.** In the Java client, `retention(name).truncateBefore(-1)` deleted every event, for good. `delete()` was written as `truncateBefore(END)`, and `END` is -1.
A caller that computes "one before the oldest that I need" gets -1 whenever it needs them all. The command line and HTTP each refused it for themselves.

**How found.** By reading. `SocketsTest` now shows that the request is refused and never sent.

**Lesson.** A sentinel must not be a value that arithmetic gives, least of all for an operation with no undo. Two callers with the same guard were the sign.
