# A test's leader lost its term on starved cores

**Found by** `TestALeaderWithNothingToCommitFindsThatItsDiskHangs`, which failed once in 20 runs.

**How it showed.** With 30 runs at the lowest priority on one busy core, one of 24 failed with "leadership lost while committing log", before the test had frozen any disk.

**Cause.** The leader had heard from no follower for 797 ms, and Raft ends a term after 700 ms. That is right, since it cannot tell this from being cut off. The test took its first leader for granted.

**Wrong guess.** That the leader resigned for a rival with better links. The run was at level 1, where none does.

**Fix,** in the test alone. It freezes the next leader if a term ends before the leader has begun a write. It now also demands that write, where any election used to pass it.

**A second way to fail.** In 5 of 58 such runs of this test and a new one like it, the leader had not reacted after a minute. A leader does not probe its disk for minutes after a follower's slow write, and starved cores can make even one in memory slow.
A real leader also logs its clock every 5 s, so it still finds a hang. The test now has the members forget stalls that it did not cause. With a forced stall it failed so before, and passes now.
That this caused the five is not shown. 120 later runs passed, but none of them had such a stall, and the five processes may have had almost no CPU for that minute.
