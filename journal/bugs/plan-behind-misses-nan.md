# TidemarkPlanBehind was silent for a member that never caught up

**Found** while writing a test that fires each alert from a real cause.

**How it showed.** A node that is started with the wrong secret reaches no controller, and no alert fired for it.

**Cause.** Its plan version is NaN until it has caught up, and the rule asked whether that is less than the others'.

**Fix.** The rule also matches NaN, so a start that takes over three minutes to catch up fires it too.

**Test.** `TestAlertsOfAMembersFiles`. No test fires the rule's first half, a member that has a version and falls behind. A full disk, my first try, no longer causes that.
