# A leader's disk that stalled once before it hung stopped writes for 20 s

**Found by** a model that tried to break the fixes of faults.

**How it showed.** After a stall of 1.8 s and then a hang, no write was acknowledged for 19.5 to 23.4 s. With no stall it was 4.2 s.

**Cause.** A leader waits longer for a disk that has been slow, and one slow write bought the whole allowance.

**Fix.** It takes two slow writes in a row.

That left a disk that was slow for longer before it hung with its 20 s. The patience now [comes from the followers' disks](slow-controller-disks-depose-leaders.md), so a leader's own slowness buys it none.

**Test.** `TestALeadersOwnSlownessBuysItNoPatience`.
