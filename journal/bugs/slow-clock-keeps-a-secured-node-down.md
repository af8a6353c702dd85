# A slow clock kept a secured node down

**Found by** an outside test of clocks.

**How it showed.** A node whose clock was two days slow exited at its start with "validity check failed", and its streams at factor 1 waited.

**Cause.** The authority dated certificates back by one day only. It also counted their life from then, so `--days 1` made one that had already expired.

**Fix.** They are valid from 1970, and their life counts from their issue. A server that refuses a certificate for its dates names its own clock.

**What remains.** Certificates of 70ac8b2b or of another authority keep their dates, and a clock that is past the expiry cannot be told from a true expiry.

**Test.** `TrialHandshakeTest.theAuthoritysCertificatesHoldUnderAClockThatWasReset`.

**Cost.** None known. Apple's limit of 825 days applies only to certificates that are dated after July 2019, but no Apple client was tried.
