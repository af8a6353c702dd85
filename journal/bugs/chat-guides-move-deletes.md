# The chat guide's move to the same channel deleted the message

Found by an outside test of the clients, by a model.

The copy of a moved message takes the id of the `moving` event. In the same channel, `copyOnce` found that very event, took it for the copy, and the original was then erased. Comparing the type would not have been enough, since the stream would then have refused the copy for its reused id.

`move` now refuses such a move, and `finishMove` ignores one that is in a channel already.

**Test.** The guide's program tries it, and `TypeScriptClientTest` runs that program.
