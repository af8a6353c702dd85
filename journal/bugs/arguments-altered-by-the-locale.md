# With no UTF-8 locale, the command line altered names and text

**Found by.** The outside review of `90fe847`.

**How it showed.** Under cron, or in a container with no locale, `append dm/josé héllo` was confirmed with U+FFFD in place of every byte above 127.
`dm/josé` and `dm/josè` were one stream, and `stream delete dm/zoë` reported a deletion while that stream stayed.

**Cause.** The JVM decodes its arguments by the locale, and replaces what it cannot decode. Nothing checked the result.

**Fix.** The launcher chooses `C.UTF-8` if the locale is ASCII. `Main` refuses any argument that holds U+FFFD, with exit code 2, before it calls a node.

**Test.** `ArgumentsTest.textThatCouldNotBeDecodedIsRefused`.

**Cost.** A real U+FFFD cannot be told from a replaced byte, so it is refused too. Give such data on standard input, and reach such a name over HTTP.
