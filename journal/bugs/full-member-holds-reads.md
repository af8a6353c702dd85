# A full member that lagged kept a new leader from serving reads

**Found by** a review of the known issues of 70ac8b2b.

**How it showed.** One member of three was full and behind, and another died before repair. The stream took no appends, and after any election it served no reads either.

**Cause.** A read waited for the new ballot's mark to commit, and the full member could not take the events before that mark.

**Fix.** While full disks keep a plain ballot from having a majority, a read needs only the election and a round (`Reads.takeReady`). The winner has every acknowledged event, so it can serve any page that no event beyond its commit point could change.
A follower used to learn of an idle stream's last commit only after 2 KiB. Beside a full member it is now always told (`LeaderTerm.owesNotice`), so it can serve the whole stream if the leader dies.

**What cannot be fixed.**

- An append needs two disks with room, and there is one. A dead member in place of the full one costs both appends and reads. A reserve for catching up would only put off the same state until it is used up.
- A read that reaches an event in doubt waits. The leader cannot tell whether the dead member had that event. Hiding it might hide an acknowledged event. If the leader showed it and then died, the other two could elect a leader without it.

**What remains.** A commit point reaches the disk only with the next seal, up to 10 s later. So a leader that restarts within that time doubts an event that it had acknowledged. Journalling the commit point would shorten that time, but not end it, and would cost a second flush for each append.
Conflicts and questions about retention still wait for the mark. New tails did too, [until later](full-member-waits-for-the-grace-period.md).

**Tests.** `FullAndBehindTest`. The model's `noReadIsStale` now covers a leader whose mark has not committed, and fails if that takes its commit point for the end.
`FrozenStreamIssues.theLastEventIsReadBesideAFullMemberThoughItsLeaderRestartedJustAfterIt` is expected to fail.

**Cost.** While a member is full, one more empty message to each follower when a stream goes quiet.
