# An export replaced a symbolic link

**Found by** a review of the change that made exports durable. It was never released.

**How it showed.** An export to a link whose target did not exist yet took the link's place. 70ac8b2b wrote through it. A name of over 240 bytes failed too.

**Cause.** The export was written as a draft with a longer name, and renamed over whatever had the name by then.

**Fix.** `DurableFiles.create` follows links first, shortens the draft's name, and looks again just before the rename that nothing has appeared there.
We first feared for pipes and devices too, but both releases refuse a path that exists.

**Test.** `ExportImportTest.anExportReplacesNeitherALinkNorAPipe`.

**Cost.** None.
