# A proxy's page passed for the bucket's answer

**Found by** an outside test of the operator's tools, by a model, at 23fa5ce3.

**How it showed.** A proxy answered for two seconds with a maintenance page and the status 200. `backup create` exited with 0 although its data was never stored. A restore took the page for damage, and opened eight streams at position 0. A prune left a generation that it said it had deleted.

**Cause.** `S3Bucket` took any 2xx for the server's, except in listings. And a restore gave a stream up at the first failed read, although it had just read it whole.

**Fix.** The answer to a put must have an ETag and no body, that to a get an ETag and no HTML, and that to a delete no body. Any other is retried. A prune lists each folder that it has deleted. A restore gives a stream up only where both of its readings met the damage.

**Tests.** `CutAnswersTest.aProxysPagePassesForNoAnswerOfTheServer`.
