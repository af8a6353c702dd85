# The metrics named other tenants' groups

**Found by.** An outside test of the operator's tools, by a model.

**How it showed.** `/metrics/cluster` showed any token the name, lag and backlog of every group, which `GET /v1/feed` hid from it.

**Cause.** Each route asked for the groups itself, and only one had the filter.

**Fix.** Both use `FeedRoutes.groupsKnownTo`. Prometheus needs a token that may operate the cluster, or read `$feed/`, in order to see all groups.

**Tests.** `FeedOverHttpTest.theMetricsNameOnlyTheGroupsOfTheirCaller`.
