# Trying to break takeovers and the rebuild

**Question.** The takeover after 200 ms, demotion, the registry's rebuild, the journal's trailers, maintenance, the limits of tokens and the feed over HTTP all landed on one day. Does any of them lose an event, fork or freeze a stream, or give a wrong answer? Someone who wrote none of them tried, on real processes.

All runs were on seven shared cores, and half of them beside a load average of over 200. So they judge answers, and show nothing about speed. The episodes of `takeovers.py` and `rebuilds.py` are now part of the promise check. The other trials were scripts that are not kept.

## What was found

**A tail resumed in another history.** An application wrote to a stream of a new cluster before the restore of a salvage began, and the salvage had that stream. The restore named it and left it, with no cut, so a tail from the old cluster's bare position was served the new events. It is [fixed](bugs/unfinished-restore-takes-appends.md), and the same trial now gets "lost". A stream that the backup lacks still behaves that way, as the guarantees say.

**The rebuild's page is vague about `--from-dir`.** It speaks of "any directory of that node", but the command wants `node/` within a data directory. Its refusal says so.

**Two answers broke promise 51, in one run of `short_cuts`.** Events with an age limit of 5 s were shown 6.5 s after their append, where the check allows 6.3. One member was cut off when they were appended, and a wave then moved the stream. That fits the guide's row for events that are held up on their way to a replica, for which the check allows nothing. Nobody has shown that this member led at the time, so the cause is not proven. The check is unchanged.

**Promises of time were broken on the crowded machine.** Every run of the main cluster broke 12 and 34, the limits of HTTP's answers. In the two quieter ones, that was only in the first seconds of cold nodes, or while a second cluster ran beside them. The most crowded runs also broke 28, 57, 101 and 140, and a flood was too slow to reach its limit for 157. In 57, a node that was seconds behind lost one gRPC connection, for a reason that is not known. Those episodes were played again with less of a crowd, and these five then held. That does not prove that the crowd was the cause.

## What held

| trial | result |
|---|---|
| Pauses and cuts of 100 to 700 ms, stutters, maintenance, storms and power cuts, in four runs with waves and all three APIs | Of 670,000 attempts to append, none was lost, stored twice, or stored though refused. Over 2,000 takeovers were counted. |
| Whether leads trade without end | The 5 s of calm after each episode had 0 to 26 takeovers, on a machine that stalls by itself. With one node demoted and the others in maintenance, and then with all in maintenance, the count of handovers stood still. Once two of three nodes stuttered, the demoted one was restored, and it stood still again. |
| A rebuild in mid-wave, after SIGTERM, kill -9 and a power cut, with and without an export | The record from before agreed with that from after. |
| A secured rebuild with erasures, deletions and the feed, run twice at once and once more afterwards | Tokens kept their limits, and the group got every event. |
| A missing inventory, an old directory, stale inventories, a node that starts too early | The command or the node refused each. Under `--without`, a lost stream was recovered from the true directory. Those that only that node knew were gone, as the page says. |
| The registry killed during a rebuild of 6,000 streams, and a second loss afterwards | It exited with 4, nodes waited, and the repeat lost nothing. |
| Deletions and limits of streams whose node had been drained and retired, with no export | All 105 streams answered as before. |
| Four kills of every node under load, then a salvage, inventories and a restore | No damage was reported, and every acknowledged event was there. |
| A node that returns during the repair of 15,000 streams | Repair ended within 2 s, and left it 5,000. |
| Three drains onto six new nodes | Each got between 3,000 and 5,200 replicas. |
| A wave of 8,000 idle streams and 24 active ones | All 24 were among the first 255 to move. |
| A limited token over Java, HTTP and both gRPC appends, among waves and pauses | None of 1,880 refused events was stored. |
| The feed over HTTP, with 27 requests that lacked a right or were odd, a revocation, pauses and kills | Each refusal named its cause, no foreign stream was shown, and every event arrived. |
| A cluster of 8f5231ee, rolled and finalized under load, twice | No answer was wrong. |

## The changed tests

Each test that lost lines was read beside its old form.

- `HotHandoverTest`, `ThousandNodesTest`, `SavedCopiesTest`, `FalseVouchTest` and `CrashTest` assert what they did, or more. `TailsAfterOutageTest` is stricter. The case that left `ClientIssues` is in `FloodingCallerTest`, and must now pass.
- `EveryRouteIsGuardedTest` excuses two new routes. On a real cluster, `GET /v1/feed` showed a token none of the groups of others, and another token's acknowledgement got 404.
- Two broken models of the feed need larger bounds to fail. The sound model is run at bounds that cover both, so each failure still belongs to its broken rule.
- `OverloadTest.aLastingExcessOfReadsIsRefusedAndAppendsAreNot` follows a changed rule. It looks for refusals after 16 s and no longer after 11, and newly asks that the whole excess is refused as it comes.
- `RegistryWindowTest` is for a new mechanism, and is **a little looser**. After a refusal it allows three fifths of the batch, where it allowed half, and two exact sizes have become ranges. It is not a fault test.
