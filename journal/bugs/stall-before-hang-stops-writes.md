# A leader's disk that stalled once before it hung stopped writes for 20 s

**Found by** a model that tried to break the fixes of faults.

**How it showed.** After a stall of 1.8 s and then a hang, no write was acknowledged for 19.5 to 23.4 s. With no stall it was 4.2 s.

**Cause.** A leader waits longer for a disk that has been slow, and one slow write bought the whole allowance.

**Fix.** It takes two slow writes in a row.

**What is left.** A disk that is slow for longer before it hangs still gets up to 20 s. To go by the other members' disks would need a new message.

**Test.** `TestOnlyALastingSlownessBuysALeaderPatience`. `TestKnownALeaderWhoseDiskSlowsBeforeItHangsStaysForLong` shows what is left.
