# One bad gRPC append failed the others of its call

- **Found by** an outside test of the connectors.
- **How it showed.** One event's type ended in half an emoji. The whole BatchAppend ended, and each of its appends was told to repeat, the bad one too.
- **Cause.** The parser's complaint about an event ended the call. So did a name of over 32 KiB.
- **Fix.** Both spoil only their own append.
- **Test.** "an append that cannot be read fails alone in its BatchAppend" in `KurrentTest`.
