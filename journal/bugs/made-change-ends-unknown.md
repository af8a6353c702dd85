# A change of retention ended "unknown" though its leader knew that it had made it

**Found by.** The extended fault run, with seed 630101. A tester of the clients found a mistake in the fix.

**How it showed.** A conditional deletion was made, with a majority up, and its caller was told "unknown".

**Cause.** The leader made the change, and lost the stream before it could confirm the new epoch. It redirected the client, and its successor could not tell whose change that was.

**Fix.** The redirect carries the answer. The client gives it to its caller once another leader has confirmed that epoch.

**The mistake.** That answer's first position left out what an age limit hides, so it said that expired events were kept. The client now takes the first position from the successor.

**Tests.** `ChangeInDoubtTest.aChangeThatItsLeaderMadeJustBeforeItLostTheStreamIsNotInDoubt` and `anAgeLimitThatItsLeaderSetJustBeforeItLostTheStreamIsAnsweredWithWhatItHides`.

**Cost.** Every redirect is a byte longer.
