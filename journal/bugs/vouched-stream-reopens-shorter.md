# After a true vouch, a stream came back without acknowledged events

**Found by.** Outside tests of the core on real processes, from a reading of the code.

**How it showed.** Two of five members lagged when the power failed, and two others stayed off. The vouch excluded those two, and the only whole member crashed while the others caught up from it. The stream rightly waited. It then reopened with 1 of its 49 acknowledged events in either of two ways.

- The excluded nodes were retired, and the stream excluded the whole member too.
- The whole member was retired with `--force`, and the operator vouched again. The excluded nodes came back with all 49 events, and freed them unsaved.

At factor 3, `stream recover` took the member that lagged for whole and gave no warning. The excluded member then returned, and freed the last copy of 48 events.

**Cause.** An exclusion shrinks the quorum and copies nothing. Until a mark of the new epoch is committed, an event is on a majority of the former quorum, which may be one member of the present one. Only the members knew that. The guard against a second exclusion counted the excluded nodes' notes, which a retirement deletes. A retirement went by heartbeats, and a vouch lifted its wait. A recovery counted half of the present quorum. An excluded copy was compared with a log that the stream had since lost.

**Fix.** The stream's row keeps [that one fact](../which-quorum-has-everything.md), and all these rules ask it. It needs cluster version 5, except that `stream recover` also warns before that.

**The same mistake elsewhere.** A rebuild of the registry forgot that the stream was catching up, and let it go on without the whole member. And nodes noted a retired node as one that "no stream was lost with" while streams waited for its disk, so a salvage or a rebuild did not ask for its directory (`VacatedNodes`).

**Tests.** `CatchUpAfterExclusionTest`, five cases of `ExclusionsTest`, the drill `BrokenCatchUp` in the random seeds, the model `stayers.pml`, and four planted bugs.
