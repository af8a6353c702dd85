# The simulator's check of a failover overloaded machines that stay slow

**Found by** seed 3102267, which said that a stream "waits for n7, though the status was healthy".

**Cause.** The check was wrong. The other three members stayed 138 to 194 times as slow. They had a leader after 1.1 s and were committing appends, so they were not waiting for the node that had stopped. But the check sends an append to every member of every stream four times a second, and that put one of them over a second behind, so that no append was answered in time.

**What failed.** Giving the same flood 20 s more did not help, and repeating each stream's first append in place of new ones got only some streams through.

**Fix.** A late stream that has such a member is asked again by itself, for up to 20 s, with the stopped node still away. Every other stream has 4 s as before.

**Test.** That seed.
