# Reads, scans and heads guessed where a stream ends

- **Found by** outside tests of the clients, and a check of recorded requests.
- **How it showed.** An HTTP read over erased events stopped after 44 of 61, without `"more"`. One head in twenty showed a stream that keeps one event as empty. A TypeScript `scan` jumped over 1,000 events that a limit had deleted, and never ended on a hot stream. `streamlift read` ended inside an append, and printed nothing under a token's limit of bytes.
- **Cause.** No page named the stream's ends. The HTTP route inferred the end from the decoded size of a step, and an erased event is decoded to nothing. A head was put together from two requests. The scan waited for an empty page. The command printed all of a page that passed the end which it had asked for, and gave 64 MiB one deadline.
- **Fix.** [A page names the ends](../ends-of-reads.md), and reads stop there. A head is that of the page with its last event. A scan stops at the end that it began with, and fails as `overtaken` at a gap. The command takes one page of the node's at a time.
- **Tests.** `ReadModelTest`, `GatheringTest.erasedEventsThatFillAStepAreNotTakenForTheEnd`, and the scan's case in `typescript/test/cluster.test.ts`.
