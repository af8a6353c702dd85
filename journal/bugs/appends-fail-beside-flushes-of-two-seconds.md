# An append was not stored during a wave on disks that take nearly two seconds (open)

**Found by** seed 3203858, at `459d803ac` and at `55d704ce1`. The append ended with an error, and nothing acknowledged was lost.

**How it showed.** Each of a flush's two steps took up to 882 ms on every node. Most attempts were given up after 1.5 s and repeated, one stream's move was aborted, and at least one append did not get through within its client's deadline.

**Cause.** Not traced to its end. It fits the known issue about disks that take seconds: a node's fixed deadline of 1.5 s is shorter than one flush.

**Test.** That seed, which fails. `OverloadIssues` has the same kind of fault.
