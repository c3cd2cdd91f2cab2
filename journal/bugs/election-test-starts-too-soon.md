# A test of elections cut the leader off before a follower had any log

**Found by** a run of all tests on a loaded machine: `TestTwoMembersElectALeaderWhenTheLongestLogThatTheySawIsGone` had no leader after a minute.

**Cause.** With 120 copies on two cores, 1 of 460 runs stuck. One follower's log was still empty there. Such a member cannot be told from one that has lost its disk, so it is right that it makes no majority.

**Fix.** The test waits until both followers have a log. Its limits and assertions are the same.
