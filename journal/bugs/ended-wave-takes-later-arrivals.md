# A wave that had ended took streams that only later came to its node

**Found by.** A tester who attacked the operator's tools.

**How it showed.** A wave to factor 3 over all streams was paused, and a second one, `--on n1`, ran to its end. A drain then moved some streams at factor 1 to n1.
When the first wave was resumed it left those to the second, which was done, and ended as overruled. They stayed at factor 1, though both waves had asked for 3.

**Cause.** The later of two upgrades has a stream for good. One that selects by a node was matched against the stream's present quorum, even after it had ended.

**Fix.** A stream's row notes how many waves had ended at its last change. A wave that had ended by then has the stream only if it had it before that change (`Wave.selects`).

**Test.** `WavesTest.aWaveThatHasEndedKeepsTheStreamsThatWereOnItsNodeButTakesNoneThatComeThereLater`.

**Cost.** Each row has one more byte, or two once more than 127 waves have ended.
