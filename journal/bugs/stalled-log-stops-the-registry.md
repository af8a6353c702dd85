# A log that nobody read stopped the registry

When the pipe behind the standard error of the registry's leader was full, the thread that applies commands blocked in its next line of log. Raft's own threads went on, so the member kept leading, and `/healthz` gave 200. No stream could be created and no node could start. A node's event loops could block in the same way.

The logger was `slf4j-simple`, which writes on the caller's thread and has no queue.

| option | verdict |
|---|---|
| Log from another thread in the few classes that log while they serve | Ratis and Netty log too, and the next new line would bring the fault back. |
| A queue of our own under `System.err` | It would also catch stray prints, but it is a second logging library. |
| Log4j's asynchronous loggers | They need the Disruptor as well, and every command would load more at its start. Not measured. |
| Logback's `AsyncAppender` with `neverBlock` | Chosen. It is set up in code, so no XML parser is loaded. |

Three details were not obvious.

- **The library does not say when it drops a line.** So `LogQueue` drops and counts lines itself while 256 places are still free, and the library's own offer never fails.
- **A process that halts must still say why.** `Halt` waits half a second at most for the queue. Before, it waited for ever on a stalled log, while the node went on answering.
- **The Java client inside a node uses the JDK's logger**, which also wrote on the caller's thread. It is bridged into the same queue.

Commands other than the two servers still write at once, since they may wait.

`StalledLogTest` starts both servers on a pipe that is already full. `LogQueueTest` checks that every line is either written or counted.
