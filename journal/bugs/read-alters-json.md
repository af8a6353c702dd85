# `read` and `tail` stopped at one valid event, and printed others altered

**Found by.** The outside review of `90fe847`.

**How it showed.** Both commands exited 1 at an event that held `1e9999999999`. They respelt numbers, dropped repeated keys, and never printed metadata.

**Cause.** Each event went through a JSON tree with `BigDecimal` numbers.

**Fix.** The bytes are only checked to be one JSON value in strict UTF-8, and are then printed as they are. With `--json`, metadata is printed too, and whatever is not exactly what was stored comes with its base64.
The output is always UTF-8. The plain form still replaces control characters, to protect the terminal.

**Test.** `CommandOutputTest.jsonIsPrintedAsItWasWritten`. **Cost.** None.
