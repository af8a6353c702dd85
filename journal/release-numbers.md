# Numbering the releases, and an archive with no dead link

**Problem.** Releases were known by their commits, and every one of them that has `--version` printed `0.1.0-SNAPSHOT`. The archive's pages had 34 dead links, mostly to the journal.

**Numbers.** Release 0.N.0 brought cluster version N, so an operator who sees either knows the other. We did not call this one 1.0, which would promise more than the known issues allow.
The directories in `testing/releases` keep their commits as names, since each holds what that commit wrote.

**Links.** There were three options.

| option | why not |
|---|---|
| Ship the journal. | Its entries link on to sources and to the results of runs, and users have no need of those. |
| Forbid such links in the manual. | In a checkout they are how a reader finds the evidence for a figure. |
| Turn them into text when the archive is packed. | This was chosen. `tools/dist/GatherFiles.java` knows which files it ships, so a new link needs no care. |

`LinksTest` checks the unpacked archive as it does the checkout, and `InstallationTest` runs the demo from it.
