# Another site's page created streams on a plain node

**Found by.** The outside review of `90fe847`.

**What.** A page opened tails through `0.0.0.0` or `[::ffff:127.0.0.1]`, and each made an empty stream.

**Cause.** Any address counted as a local name. To those two a browser sends no `Sec-Fetch-Site`, and a GET has no `Origin`.

**Fix.** A plain node on loopback answers only to `localhost`, 127.0.0.0/8, `[::1]` and the name that it listens on.

**Test.** `HttpApiTest.aPageOfAnotherSiteMayLinkToTheConsoleAndDoNothingElse`.

**Cost.** A proxy in front of such a node must send one of those names as `Host`.

**A hole in the first fix.** The same GET still created a stream on a plain node that listens on any other address, or under a name of its own, since a browser does not say there which site asks.
Such a tail now waits for its stream instead (`TailOfAPageTest`). A node that was started `--insecure` still cannot know its names, and so cannot stop DNS rebinding.
