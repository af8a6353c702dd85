# Test classes shared their cores and their ports

**Found by.** An outside review of the tests that failed now and then in continuous integration.

**Cause.** Six clusters ran at once on all cores and in one network. So a class could meet another's ports, and its speed depended on which others ran beside it. That this caused any one failure is inferred, since no logs were kept.

**Fix.** `bin/test` gives each class cores of its own, and a network namespace where that is permitted. `ReadmeTest` stays on the machine's network, since it runs `npm install`.
A failing run ends with the last lines of the servers' logs (`ServerLogs`), and then the assertions. `LocalProcess` forgets a process that has ended.

**Test.** None fails without it. Five classes passed once each in this way on four cores, which shows no rate of failure.

**Cost.** On five cores, a local cluster of three or more nodes starts them without their warm-up.
