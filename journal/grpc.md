# Serving stock KurrentDB clients

**The problem.** Six languages have a KurrentDB client, and serving its API is cheaper than writing six. But most nodes will never
see one, and a node's whole budget is 512 MiB.

## gRPC on the HTTP port

| option | |
|---|---|
| grpc-java on a port of its own | The obvious one. It listens for itself, so it must be started on every node, and every node needs a third address in the registry (gossip hands addresses out), in firewall rules and in the local cluster. It has a limit for each message but none for all of them together. Reasoned, not built. |
| Netty's HTTP/2 codec on connections taken from the HTTP port | Chosen. What gRPC adds to HTTP/2 is a five-byte prefix and a few headers; the libraries still do HTTP/2 and protobuf. KurrentDB shares its port in the same way. |

A node that has seen no gRPC client has no thread, socket or timer for it, and has loaded 18 classes for it, of 4,223
(`-Xlog:class+load`). The price is about 500 lines of framing that a library would have supplied, and no compression.

## What the clients forced

The schema was written from the field numbers in the npm package, and the behaviour from its source.

- It takes UNAVAILABLE, INTERNAL and DATA_LOSS to mean a bad node, and closes the connection with every subscription on it. So a
  lost stream, for which DATA_LOSS is the natural word, is FAILED_PRECONDITION.
- It picks "the leader" from gossip. Naming one node for everybody would put all clients on it, and naming a random one could name a
  node that has just died. The node that is asked names itself.
- It sends appends down one BatchAppend without waiting, and KurrentDB stores them in that order. The Java client's retries can
  overtake each other, so appends to one stream go one at a time. That limits one client to a round trip an append on one stream.
- A wrong guess: an error in BatchAppend was first sent as KurrentDB's `Unknown`. The test showed that the client then drops the message,
  which it prints for a kind that it has never heard of.
- Two assertions failed because the Rust client, which does the package's reads, turns a read from the end into a backward one and one from
  the start into a forward one, whatever it is asked. So those two cases of the server are not tested.

## Memory

All calls share 64 MiB. Refusing newcomers when it is full would let a few callers that never finish a message shut out the rest, so
the call that has gone longest without progress is reset instead.
