# A leader's disk that stalled once before it hung stopped writes for 20 s

**Found by** a model that tried to break the fixes of faults.

**How it showed.** After a stall of 1.8 s and then a hang, no write was acknowledged for 19.5 to 23.4 s. With no stall it was 4.2 s.

**Cause.** A leader waits longer for a disk that has been slow, and one slow write bought the whole allowance.

**Fix.** It takes two slow writes in a row.

**A second fix.** A disk that was slow for longer before it hung still got up to 20 s. That patience is for groups whose disks are all slow. Followers greet the leader every second,
and now say there whether their own writes are quick. If a majority's are, the leader steps aside after 2 s whatever came before. 0.4.0 skips the field, and counts as slow.

**Tests.** `TestOnlyALastingSlownessBuysALeaderPatience` and `TestALeaderIsPatientWithItsSlowDiskOnlyWhileTheOthersAreSlowToo`.
