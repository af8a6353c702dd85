# A cut-off node could turn one client away three times in a row

**Found by** reading the source of KurrentDB's Java client, which closes for good after three failed attempts to find a node. That client was not run.

**Cause.** A cut-off node answered every third gossip request, counted over all callers. With three clients asking in turn, two were never let in. A node that reached no server let nobody in, which ends every client if all of its seeds are in that state.

**Options.** Always answering would stop the node from sending anybody elsewhere. Answering every third request of each address fails in the same way for three clients on one host, and nothing else tells those apart: each attempt is a new connection, with no token.

**Fix.** The node turns each address away twice, and then lets it in until it has been silent for five minutes (`Discoveries`). It remembers 10,000 addresses, and lets in any that it cannot remember.

**Cost.** Of many clients behind one address, only the first two requests are sent elsewhere at once. The others settle on the node, and look again when it closes their connection, after two to four seconds without service.

**Tests.** `CutOffTest` with three callers in turn, and `DiscoveriesTest` with random clients and hosts. `CutOffTest` had required three refusals from a node that reaches nobody, and now requires two.
