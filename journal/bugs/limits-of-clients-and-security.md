# Limits of clients and of security that stay

**Found by** a review of the faults that the manual of 70ac8b2b admits. No fix was built for any of these.

**The first search for a time in a long history of an earlier release is refused** (`TimeSearchIssues`). That release let times fall and recorded nothing of it, so any event that has not been read may be the answer.
Answering sooner would bring back [the reads that left events out](read-from-a-time.md). Indexing every history in the background would make the refusal rarer, but not end it, and would have each node read its whole store after an upgrade.

**A web page can reach a server that runs with `--insecure`.** Requests from another site are [refused](another-site-creates-streams.md). After DNS rebinding a page differs from the console only in the host's name, and such a server does not know its names.
Refusing unknown names would break every console and proxy that is reached through DNS. Without the option, a plain server answers only to local names.

**Open connections outlast a certificate's expiry and a change of authority.** Closing them would [turn a forgotten renewal into an outage](../certificates.md). No new connection can be made, and the documented change of authority ends with a restart.

**Any certificate of the authority passes, whatever its host.** `certs create` makes an authority for one cluster. Checking hosts would lock out the released clusters whose certificates name none.

**A token with the append right can fill the registry's disk with streams.** It can fill the nodes' disks with events too. Only quotas would prevent either, and there are none.

**A tail resumed 3 s late beside a partial cut**, in about one seed of fifty at 70ac8b2b. `PartialCutTest.aFollowerThatLosesTheLeaderTooAddsLittleDelay` has since passed with 400 seeds, so that is no longer listed.
