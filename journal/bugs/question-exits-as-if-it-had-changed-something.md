# A question exited as if it had changed something

- **Found by** an outside test of the operator's tools.
- **How it showed.** With the registry down, `settings`, `export`, `registry members` and four other questions exited with 4, and said that a change may have been made.
- **Cause.** The client took every request to the registry for a change. The command line made up for that with a list of commands, which was incomplete, and could not tell `settings` that asks from `settings` that sets.
- **Fix.** The client and the registry share one list of the requests that only read, `AdminQueries`. Such a request fails as refused, and the list of commands is gone.
- **Test.** `CommandOutputTest.aQuestionThatTheRegistryDoesNotAnswerHasChangedNothing`.
