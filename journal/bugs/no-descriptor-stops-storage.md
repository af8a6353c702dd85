# A shortage of file descriptors stopped the node

**Found by.** The outside review of `90fe847`.

**How it showed.** A stranger opened connections until the process had no descriptor left. The next table that storage began failed with "Too many open files", and the node exited.

**Cause.** Storage stops at any failure of the file system, because after a failed write or flush nobody knows what is on the disk. An open that finds no descriptor leaves no such doubt.

**Fix.** Opening a file or a directory is tried again every 10 ms for as long as descriptors are short, with a warning every ten seconds. Only the open is repeated, never a flush. The ports' own bounds are what keeps a shortage from arising.

**Test.** `DescriptorsTest`, in a process whose limit is 256.

**Cost.** While it lasts, whatever needs a new file waits, and so in the end do appends. So does the loop that saves the node's identity, if that is due.
