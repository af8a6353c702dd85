# Streams lost in mid-move counted as moving for ever

**What.** A stream whose quorum was retired in mid-move keeps its `next`, and was counted and listed as moving: 138 of 150 lost
streams in one fault run. They held no place in any wave's window, since a lost stream is in nobody's job.

**How found.** In the status at the end of a fault run.

**Fix.** A lost stream is not reported as moving. Its record is left alone: the sync nodes may hold the best copies for a recovery.
