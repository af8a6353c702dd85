# A newcomer's first hour, and a shorter manual

**The question.** Can somebody who has only the repository run it, follow an append and a promotion, find where the promises are enforced, and add a metric? A model that had not seen the code tried that on a fresh clone of `fd4fe197`.

## Times

These are single runs on two cores of a 32-core machine whose load average was 90 to 230. Maven's cache was full, so no download is counted.

| step | time | result |
|---|---|---|
| The first build | 27 s | |
| `demo` | 75 s | No append failed. The wave of 6,200 streams began at 0:28 and took 31 s, with an append p99 of 1,098 ms. The slowest took 1,737. |
| The README's tour | 37 s | Every line was as shown. `cluster up` took 18 s. |
| From unpacking the archive with its own Java until a watched wave of one stream is done | 24 s | The aim is 30. `cluster up` took 17 s. |
| The same with the plain archive | 28 s | |
| `bin/test --fast`, with everything to compile | 997 s | All 2,562 tests passed. It took 26 minutes of processor time, of which nothing warned. |
| Adding a counter, until it is built | 20 s | It took two lines, and showed in `/metrics`. |

## Stumbles

| what happened | fix |
|---|---|
| The archives had an empty `examples/chat-gateway`, to which the manual links. The pattern `examples/*` takes a directory without its files. | They now have the files, and `InstallationTest` looks for one. |
| "One append" led through `Appends` and `LeaderTerm`, but `Router` sends most appends another way, through rows. A counter in `Appends.write` would have missed those. | The steps name the fast path where it branches. |
| `Router`, `Move`, `Sealer`, `Folder` and `Pacer` each name two classes. Nothing said where an append enters the server, or where the registry applies a promotion. | The design pages give the package, and name `ClientConnection` and `RecordChanges`. |
| Searching the code for a promise's number found 20 files for P5, and for P8 only an HTTP route. | The architecture page has a table of where each is enforced. |
| The new metric's help read "Internal", and nothing pointed to `help.properties`, in another module. | CONTRIBUTING.md says how to add a metric. |
| `protocol.md` had two versions of one paragraph, the first cut off in mid-sentence. It left out a field of `Retained`, the last list of a `View`, and most of a forced recovery. A client written from it would misread its first view. | It was rewritten from the codecs. A throwaway Python client that followed the new page then appended, read, subscribed and set a limit, also on a recovered stream. |
| A dry run promised to copy 13 MiB for a stream of two bytes. | The manual says that it goes by the node's average. |
| Two links about forced recovery led to the page on installing. `LinksTest` cannot see that, since the page exists. | Recovery has a heading of its own. |
| "Hearthline", "owner", "settled" and "retire" were used and never defined. | The runbook and the glossary define them. |

## The manual

It had 248 KB, against a budget of 200. Shortening sentences would have made riddles of it, and moving pages would have hidden them. So three kinds of text went instead.

- **Internals that a class's Javadoc states**: byte layouts, the cases of a member's restart, and the constants of the client's retry queues. The design pages keep each rule and its reason, and name the class.
- **Second and third tellings.** The waits after a reboot were in two tables and a list of `guarantees.md`, and again in three other pages.
- **Details of past runs**, and the name of the test beside each limit.

`git show fd4fe197:docs/design/registry.md` and the like give the longer pages.
