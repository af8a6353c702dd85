# Four wrong assumptions about the JDK and Linux

A review that compared the code with the documents of what it calls found these.

- **A salvage took 128 KiB of native memory for each stream.** A table's read buffer belongs to its thread, a salvage starts a virtual thread for each stream, and only a collection frees such memory. On 100,000 streams it took 3,951 MiB, against 995 through the JDK. Virtual threads now borrow from a pool. The event loops keep their own buffers, so that their reads share nothing.
- **An export refused pipes, and left its draft after SIGTERM.** It now writes straight to anything that is neither a file nor a directory, and deletes its draft on exit.
- **A backup and an export failed where a directory cannot be flushed.** Some network file systems answer EINVAL. PostgreSQL takes that for success, and so does `DurableFiles` now. Any other failure names the flush, and removes the export, which would have blocked the next run.
- **A core that went offline could halt a node.** Linux lists the cores anew for each line of `/proc/interrupts`, and a short line threw. Such a reading is skipped. This was found by reading, and is tested with made-up lines.
