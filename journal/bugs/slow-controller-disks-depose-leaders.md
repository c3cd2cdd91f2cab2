# If all controllers' disks stalled now and then, each leader deposed itself

**Found by** the model that tested the core. [An earlier fix](leaders-disk-hang-stops-writes.md) caused it.

**How it showed.** Every third `fdatasync` of each controller took 3 s. A node's kill then stopped writes for up to 69 s, with 5 to 7 terms. Under 0.4.0 it was 17 s, with one.

**Cause.** A leader guessed at the others' disks from its own history. Lone stalls bought it no patience, so it made way for disks that were no better. Lasting slowness bought it 20 s, [beside prompt ones too](stall-before-hang-stops-writes.md).

**Fix.** Each hello names the longest write of its sender's last two to four minutes. A leader waits for three times the longest that it is told of, from 2 to 20 s. It also stops probing its disk
while the others are slow, since commits queued behind the probes. 0.4.0 names no time, and counts as prompt.

**A first attempt** had hellos say whether the latest writes were quick, for 3 s. Lone stalls would have passed for prompt. And followers stop greeting a leader that they have replaced, so a hung one would have come back when their word lapsed.
A leader that has stepped aside now stays so until its write ends.

**Cost.** If one controller's disk stalls, and the leader's hangs within minutes, the leader stays for up to 20 s.

**A second fix,** for storage that all share. A follower writes only what the leader has written, so none could tell of the first stall. From level 2, a leader whose write is half a second old has the others make one too.
It stays until enough of them to hold an election have done so, for up to 20 s. `TestALeaderStaysThroughTheFirstStallOfASharedDisk`. It was not tried on real disks.

**Open,** for disks that stall one at a time. The very first stall still costs an election, which took 20 to 24 s on those disks. There was no further one in four runs. A kill during that election stopped writes for 17 to 30 s, and three later kills for 11 to 15 s.
In one history the write ends after 3 s, and in the other never. At 2 s every member has seen the same in both, and a longer wait would take a hung disk's 4.3 s past the target of 5. `TestKnownALeadersLoneStallCostsAnElection`.

**Tests.** `TestALeaderStaysThroughAStallIfAFollowerHasThemToo`, `TestAFollowersStallCountsForMinutesAmongPromptWrites` and `TestALeaderThatHasSteppedAsideStaysSoUntilItsWriteEnds`.

## A hang that has healed

Open. The model that tested the core measured the cost above. A follower's disk hung for 12 s and healed, and 30 or 100 s later the leader's hung.
Writes stopped for 23 to 25 s, against 5.8 s with no first fault. Under 0.4.0 they stop for the whole hang.

No fix was tried. Going by the promptest follower would mend it. But disks that stall one at a time, as in this bug, would then cost more elections until each had stalled.
`TestKnownOneFollowersHealedHangKeepsAHungLeader`.
