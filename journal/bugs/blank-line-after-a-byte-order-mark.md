# An import refused a blank line after a byte-order mark

**Found by** an outside test of imports.

**How it showed.** It said "line 1: the line is empty", though other blank lines are skipped.

**Cause.** The mark did not count as white space.

**Fix.** The test for a blank line passes over it.

**Test.** `EventLinesTest`.

**Cost.** None.
