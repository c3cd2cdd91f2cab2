# A repeated deletion of a rule group got 404, and the group came back

**Found by** a model that tried to break the fix of [uncommitted-put-stops-alerts](uncommitted-put-stops-alerts.md).

**Cause.** The first deletion was applied and never committed. The second saw that version, and gave a final answer from it.

**Fix.** An edit that fails on a version in doubt gets 503.

**Test.** `TestNoEditFailsForGoodByAVersionInDoubt`.
