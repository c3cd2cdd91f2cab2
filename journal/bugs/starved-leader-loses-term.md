# A test's leader lost its term on starved cores

**Found by** `TestALeaderWithNothingToCommitFindsThatItsDiskHangs`, which failed once in 20 runs.

**How it showed.** With 30 runs at the lowest priority on one busy core, one of 24 failed with "leadership lost while committing log", before the test had frozen any disk.

**Cause.** The leader had heard from no follower for 797 ms, and Raft ends a term after 700 ms. That is right, since it cannot tell this from being cut off. The test took its first leader for granted.

**Wrong guess.** That the leader resigned for a rival with better links. The run was at level 1, where none does.

**Fix,** in the test alone. It freezes the next leader if a term ends before the leader has begun a write. It now also demands that write, where any election used to pass it.
