# A verified backup could not be restored

**Found by** an outside test of backups.

**How it showed.** A stream with an append of 3.5 MB after small ones passed `verify`, and restored none of its 4,900 events.

**Cause.** A page of a read can have 6 MiB, and a restore sent each saved page as one append.

**Fix.** `SavedEvents` cuts and joins pages into whole appends, for `restore` and `verify` alike. That also rescues existing backups.

**Test.** `ReleasedBackupTest`, on a backup that the release made.

**Cost.** A page that ends inside an append is read twice.
