# The command line reported an unknown deletion as a plain failure

**Found by.** The outside review of `90fe847`.

**How it showed.** With the registry paused, `stream delete --for-good` said that time ran out and exited 1, as for a refusal. The stream was then deleted.

**Cause.** Only `append` looked at the error's code. Every other command printed the message and exited 1.

**Fix.** `stream truncate`, `delete` and `keep` report as `append` does: exit 4 for an unknown outcome, 3 for a conflict, and the code in `--json`. Any other command that ends on an unknown outcome says so, and exits 4.

**Test.** `CommandOutputTest.aDeletionTellsAConflictAndAnUnknownOutcomeFromARefusal`.

**Cost.** Scripts see new exit codes, and those three commands print their failures to standard output, as `append` does.
