# `cluster wiped` did not name an unfinished saved copy

**Found by.** An outside test of erasing, by a model, which read it in the code.

**How it shows.** A node that crashed while it saved a copy after a false vouch could leave a draft with events in `saved-copies/`. The command then gave a time for the cluster and named no directory.

**Cause.** Only finished files were counted.

**Fix.** The answer to `cluster wiped` counts drafts too.

**Test.** `SavedCopyFilesTest`.
