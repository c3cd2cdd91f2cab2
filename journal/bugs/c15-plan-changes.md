# A new leader listed fewer of a version's changes

**Found by** the model that listed the promises: two pages disagreed on whether `plan changes` lists all.

**Cause.** The plan's history has ten changes of each kind. The rest were in the memory of the leader that made the version.

**Fix.** Every controller applies every delta, so each keeps an archive of them, as compressed text, and its snapshots carry that.

**Tests.** `TestANewLeaderListsAllChanges` and `TestAFollowerAndItsSnapshotKnowAllOfAVersionsChanges`.

**Limits.** A version that a controller learned only as part of a whole plan, as after an upgrade or from the members after its disk went back, is listed from the plan alone. So is any with no controller up. The reply says how many it lacks.

**Cost.** Up to 64 MiB on each controller and in its snapshots, and the text of each change when it is applied. Not measured.
