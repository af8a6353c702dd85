# A restarted node waited for registry members that had been replaced

**What.** A running node [follows the registry's members](registry-link-missed-new-members.md) as they are replaced, but kept them only in memory. After a restart it asked the addresses in `--registry` for ever.

**Fix.** It saves them in `DATA/registry-members`, with the cluster's id, so that another cluster's registry at an old address is not taken for its own. The file is beside `node/` rather than in the identity,
because it is only a hint: damage to it must not cost the disk, and it is still needed when the disk is set aside.

A restarted member needed no change, since its log names the voters; a test now shows that. A process that was down throughout the replacement cannot know the new addresses, and its log now says to give them.
For a member that matters more, because its only advice had been to vouch for its directory. Asking other nodes instead was left out: a node has no peers until the registry has admitted it.
