# Long reads after short ones passed a token's limit of bytes

- **Found by** an outside test of tokens' limits, by a model.
- **How it showed.** After 30 reads of one event, 24 reads at once got 18 to 21 MB in 2 s, under a limit of 100 KiB a second. The token could then not even append for three minutes.
- **Cause.** A page is charged afterwards, so large reads take turns. A read was judged by the token's last pages, whatever their limits had been, and so counted as small.
- **Fix.** Under a limit of bytes, a read is also judged by the page that its own limit could fill. The reads that run together then come to about a second's allowance at most (`Turns.roomForTheLimit`). Averaging only over reads with like limits was not chosen, since reads of short streams would mislead it in the same way.
- **Cost.** A token that is limited to 1 MiB a second or less makes its reads of 1,000 events one at a time, even if the streams are short. One whose node is down holds the others up for 250 ms.
- **What remains.** Reads of a few very large events that follow reads of small ones still all run at once.
- **Test.** `QuotaTest.afterSmallPagesOnlyAsManyLongReadsRunAtOnceAsTheLimitOfBytesAllows`.
