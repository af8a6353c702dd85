# A broken-off episode of the promise check spoiled later verdicts

- **Found by** the last check of the growth round, by a model.
- **How it showed.** After an episode had raised an exception, the check printed 2, 6, 25 and 150 as broken, and the product had done nothing wrong.
- **Cause.** The episode's tasks lived on, and asked the next cluster at the same addresses. Its unanswered appends were never recorded, so their events looked like ones that nobody wrote. The settings that it had changed stayed too.
- **Fix.** The tasks that an episode or a second cluster begins are cancelled when it breaks off or goes down (`scopes.py`). A cancelled request is recorded as "unknown". No episode follows a broken-off one on the same cluster or in the same record.
- **Test.** `BrokenOffEpisode`, in `bin/check-promises --self-test`.
