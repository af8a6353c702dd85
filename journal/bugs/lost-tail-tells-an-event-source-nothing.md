# A tail that was lost as it opened told an EventSource nothing

- **Found by** an outside test that followed up leads.
- **How it showed.** The tail got status 410, where the manual promises 200 and a message named `error`. An `EventSource` stops at that status, and cannot read why.
- **Cause.** Only temporary refusals were turned into a tail that ends at once.
- **Fix.** So is "lost". Its message asks for ten minutes before a reconnection, since a reader that does not close its tail comes back with the same id.
- **Test.** `HttpTest.aTailThatResumesAfterAnEventWhichTheStreamLacksIsToldThatItIsLost`.
