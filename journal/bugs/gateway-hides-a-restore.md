# The example gateway hid a restore from its watchers

**Found by** an outside test of the clients.

**How it showed.** A watcher came back with `Last-Event-ID: 9` to a channel that had been restored with three messages. It was answered 200, and missed all five new posts. A node answers that id with 410.

**Cause.** The gateway shares one tail among a channel's watchers, and served the others' past by plain reads. So no node ever saw a watcher's id, and the gateway also dropped the epoch from the ids that it gave out. `/unread` had the same mistake, and counted 0 for a position beyond the end.

**Fix.** Ids keep their epoch. An id from another epoch, or beyond the channel's end, is tried at a node first. When a channel's epoch changes, its watchers are cut off and so are checked too. `/unread` answers null beyond the end. Its positions carry no epoch, so it cannot notice a channel that has grown past them again.

**Test.** `ChatGatewayTest.itsWatchersAreToldWhatARestoreHasTaken`.

**Cost.** One more short connection for such a watcher.
