# Two controllers never elect a leader

**Found by** the model that tested repairs. The third had failed just after their restart.

**Cause.** Their gates asked for an entry that only the third had.

**Fix.** A gate that nobody in reach can pass for 2 s is worked out again, as at a restart. It keeps its term.

**Tests.** `TestTwoMembersElectALeaderWhenTheLongestLogThatTheySawIsGone`.
