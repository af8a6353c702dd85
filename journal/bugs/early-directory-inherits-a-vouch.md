# A start on a directory from before `cluster finalize` inherited a vouch

**Found by** an outside test of [the fix for vouches](vouch-covers-a-later-start.md), as a lead.

**How it showed.** A starting process was vouched for and killed. The next one on that machine served without its witnesses.

**Cause.** A boot names its process only under the third cluster version, and the node took the version from its directory, which is the very thing that may be old.

**Fix.** A process that takes over an attempt on such a directory first asks the registry for the version.

**Test.** `VouchTest.aLaterStartOnADirectoryFromBeforeTheThirdVersionInheritsNoVouch`.

**Cost.** One more question in such a start.
