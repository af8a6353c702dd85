# A second recovery passes over a copy that was only shorter (open)

**How it showed.** In simulator seed 7017 a stream was recovered from a directory, while a running node had the first 191 of its events. The heir then lost its disk too, before that node had freed its copy.
The second recovery found no copy, began the stream empty on that very node, and so deleted the 191 events.

**Cause.** A record remembers only a fingerprint of the copy that its last recovery chose. Any other copy from before then may hold events whose positions have since gone to others, so it counts as given up,
even if it is in truth a prefix of the chosen one.

**Not fixed.** The record would have to hold the chosen end itself, so that a copy which ends earlier in the same ballot can be trusted. That changes the registry's format, and which copies may mend others. It was not tried.
The stream stays lost until the operator gives `--empty-on`, or another copy is found.

**Tests.** `RecoveryIssues` is expected to fail. The simulator's check of freed copies excuses only the copy that was given up, on the heir, during the operator's request
(`SalvageTest.aNodeWhoseCopyAnEarlierRecoveryPassedOverCanBeTheHeir`).
