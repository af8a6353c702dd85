# One gateway under HTTP and gRPC

**Problem.** Both APIs reach the cluster through a client with every right, and each had grown its own checks around it. A review found the same guard of a change written twice (`Requester.forChange` and
`Call.consentUntil`), with a comment on the order of two reads in both. gRPC lay below the server, so it saw tokens through two interfaces and an adapter, while HTTP borrowed `Standstills`, `InputWatch` and `CutOff` from the gRPC module.
What both needed and neither could own had gone into the public client: 1,100 lines of shared tails, and four public methods that only a node may use. A fair queue or a limit for each token would have been written twice as well.

**Options.**

| | |
|---|---|
| Move gRPC into `server` | It ends the borrowing, but leaves two admissions, and the server's code in the client. |
| A gateway with its own verbs (append, read, delete) | Rights would be checked inside each verb. But the APIs differ in what they check first, in their deadlines and in their words, so behaviour would change or the verbs would take flags. It also repeats the client's whole API. |
| **A gateway that admits, and hands out the client** | One admission, one `Caller` and one `Requester`. The APIs keep their deadlines, which are part of their contracts. |

**Chosen:** the last. `Gateway.admit` returns a future, and is the only source of the client, so a queue can later hold a request back there without a change in either API. The native port asks the same `Authenticator` and `Caller`.
A call of `BatchAppend` is admitted once for many appends, so a limit by bytes will need a second question for each of those.

**What stays in the client.** Its core must still ask before each attempt, since only it knows when one leaves. So the interface `Consent` remains in `client.core`, and one class, `ClientHooks`, lets the gateway set it.
`StreamliftClient` has no public method for servers any more, and knows nothing of syncing tokens.

**What changed.** A gRPC change is now withdrawn as soon as its token is revoked, as an HTTP change was, and not one task of its event loop later.

**A wrong first try.** The pass first held the client itself. But the first request starts that client, and it would have done so on a thread that moves bytes. The pass now fetches it when asked.

**Not done.** The gateway still reaches its own node through a socket, so the simulator does not run it.
