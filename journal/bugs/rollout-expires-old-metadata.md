# A rollout of limits expired the first release's metadata

An outside test of the clients found it. The rollout also limited the streams `name$$`, in which fc342921 kept metadata, and now passes over them.
The test is `RetentionDefaultsTest.aRolloutLeavesTheFirstReleasesMetadataAlone`.
