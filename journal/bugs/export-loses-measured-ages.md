# An export lost the measured ages

A retry was stored beside its imported event if a slow clock had stamped that event, and sixteen followed it or the leader had restarted. The leader keeps the ids of imported events that are young, and an import could tell their ages only from their times. For the same reason an age limit took such events too early. A restore had neither fault, because a backup saves the ages that the leader measured.

An export now works the births out as a restore does, and writes `stored_at` where one differs by over a second from what an import would assume.

- **An age, or a time?** An age goes stale while the file lies about, so the field is a time. It goes by the later of the command's clock and the registry's, as a backup does.
- **Only for recent events?** That was the first design, and is enough for retries. But the old ones would still expire early, and leaving the condition out is simpler.
- **On every line?** Then two exports of one stream would differ by the noise of the measurement, and every file would grow by 40 bytes a line. With right clocks the file is as it was.

Another system's file has no such field. The memory for ids cannot hold a whole history, so that stays a stated limit, which `ImportTest` shows too. The case in `ExportImportTest` fails without the field: the retry is stored at position 40.
