# Long reads after short ones passed a token's limit of bytes

- **Found by** an outside test of tokens' limits, by a model.
- **How it showed.** After 30 reads of one event, 24 reads at once got 18 to 21 MB in 2 s, under a limit of 100 KiB a second. The token could then not even append for three minutes.
- **Cause.** A page is charged afterwards, so large reads take turns. A read was judged by the token's last pages, whatever their limits had been, and so counted as small.
- **Fix.** Under a limit of bytes, a read is also judged by the page that its own limit could fill. The reads that run together then come to about a second's allowance at most (`Turns.roomForTheLimit`). Averaging only over reads with like limits was not chosen, since reads of short streams would mislead it in the same way.
- **What failed.** At first a low limit allowed one such read at a time. An outside test of the fix, by a model, showed that four reads a second of a dead node's streams then got a quarter of the token's other reads refused. Six may now always run together.
- **Cost.** A token with a low limit makes its reads of 1,000 events six at a time, even if the streams are short, and can overdraw by six pages. One whose node is down keeps its place for 250 ms, so about 24 of those a second still hold the others up.
- **What remains.** Reads of a few very large events that follow reads of small ones still all run at once.
- **Test.** `QuotaTest.afterSmallPagesOnlyAsManyLongReadsRunAtOnceAsTheLimitOfBytesAllows`.
