# Callers that do not back off stall a mass failover (open)

**Found by.** The outside review of `90fe847`.

**What.** One node of three is killed, and both survivors are sent an append to each of 20,000 streams four times a second. In the simulator most streams never serve again.
Real nodes do recover. With the whole cluster and its callers on two cores they took 6 s. On one core, or beside other work, they took 17 to 34 s, and for up to 10 s no further stream served.

**Cause.** Each pass through a loop's queue waits for all the requests that have been read, though most are only refused. An append takes several passes, so it runs out of time, and an election is given up.
Requests also queue in the sockets until they are 2 s old, and are then refused as stale. In the simulator refusing a request costs as much as serving it, so that queue never drains.

**Attempts that failed.** Giving an election six ping round trips, instead of a fixed 1.2 s, removed most failed elections on real nodes but did not shorten the stall, and did not help in the simulator. Giving the simulator the real port's bound of 1 MiB as well
removed all failed elections there, but two thirds of the streams still did not serve. Neither was kept. What is left to try is for the port to read less for each pass while its loop is late, which needs measuring on a quiet machine.

**Test.** `MassFailoverIssues`, which is expected to fail.
