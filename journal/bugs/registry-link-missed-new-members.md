# A node could lose the registry when its members were replaced

**What.** The link asked for the list of members only when it had no leader, or every 10 s. If all the members it knew left
within that time, it never found the new ones.

**How found.** A test that adds a member to a registry of one, and removes the first straight away.

**Fix.** Every reply carries a hash of the member list, and the link fetches the list when that changes.

**Taught.** What is needed to recover from a failure must be learnt before the failure, not on a timer.
