# A worker whose token had a limit of bytes never caught up

**Found by.** Two outside tests, by models.

**How it showed.** With 100 KiB a second and a backlog of 12 MB, workers over HTTP handled 888 items in 230 s, of which four were acknowledged.

**Cause.** The node sent a whole window on credit, refused the acknowledgements for that debt, and ended the worker after 60 s without one.

**Fix.** Items wait for the limit, and an acknowledgement is charged but not refused over bytes.

**Tests.** `FeedOverHttpTest.aLimitOfBytesSlowsTheItemsAndRefusesNoAcknowledgement`.
