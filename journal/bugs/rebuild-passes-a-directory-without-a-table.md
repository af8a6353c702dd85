# A rebuild called a directory whole that lacked a file

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** A history file was deleted from a stopped node. The inventory and the rebuild exited with 0, and the node then could not start. A file that was cut short passed too.

**Cause.** `InventoryReader` checked the journal as a start does, but not the tables that the manifest lists.

**Fix.** It checks that each table is there in its full length, and otherwise marks the inventory as damaged.

**Tests.** `RebuiltRegistryTest.aDirectoryWhoseTableIsCutShortOrMissingIsRefusedAsDamaged`.

**What remains.** An inventory reads no history, so it does not find a flipped bit there. The node finds and mends that as at any other time.
