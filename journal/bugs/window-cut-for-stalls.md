# A node that its host stalled had a hot stream's appends refused

**Symptom.** [At full size](../full-size.md), one machine lost 57% of its time to its host for 25 s. The clients refused 29,000 appends of its hot stream, which had no other copy yet.

**Cause.** The node had cut its window to between 64 and 101. Its loop was 8 ms late at the median, which is within the 15 that it aims for, and 90 at p99.
But a late tick could halve the window, and a prompt one added only 15%. The rule that 512 requests must be open did not help, since a hot stream gathers as many in one stall.
The window is the same for every connection, so only the few that carried the hot stream were held back.

**Fix.** The window is cut only once five ticks in a row have been late, much as CoDel looks at the least delay and not the mean. An earlier late tick only keeps it from growing.

One real node was given 5,500 appends a second, 5,000 of them to one stream, and was stopped for 55% of 19 s, in stalls of 40 to 160 ms. The machine lost another 20% to its host. In one run each, **46,677** appends were refused before, and **none** after.

**The same kind.** [The cut for a disk's wait](overloaded-disks.md), made an hour before, would have done this to a hot stream on a disk that takes 400 ms for any flush. It now needs 4,096 open requests. That entry's table is from before this.

**Reasoned, and not built: cutting only while the loop uses most of a core.** A node that shares its core is overloaded at a quarter of one.

**Wrong guess: that real overload makes every tick late.** One run of `bench overload --ceiling 150000 --seconds 21` then served 152,000 appends a second at a p99 of 713 ms, and refused the rest at a p99 of 549, with a lag p99 of 4.9.
An earlier run on another machine had 180,000, 545 and 819.
On three cores shared with the load, alternately, 51,000 and 45,000 a second were served without the rule, and 34,000 and 29,000 with it. The load lagged by 250 ms or more there, so these are rough.
So the rule now holds only while under 2,048 requests are open. In one run each, 45,000 a second were then served, and the stalled node, with nothing more stolen, had none refused.

**What is left.** A loop that is late at every tick, for whatever reason, still cuts its window.
