# The simulator expected a quick failover of machines that stay slow

**Found by** seed 3102267, which said that a stream "waits for n7, though the status was healthy".

**Cause.** The check was wrong. The other three members stayed 138 to 194 times as slow, so one step of their election took up to 0.7 s. They had a leader after 1.1 s and were committing appends, but answered none within the check's 4 s. They were not waiting for the node that had stopped.

**Fix.** A stream that has such a member gets 20 s more, with the stopped node still away. Every other stream has 4 s as before.

**Test.** That seed.
