# While shard 0 answered but could not commit, alerting stopped

**Found by** a model that tried to break the fixes of faults. The first fix of [confirmed-rule-edit-undone](confirmed-rule-edit-undone.md) had brought it in.

**How it showed.** After the loss of the machine with the only controller, a node and a gateway, 0 of 6 new alerts were sent, the rules API gave 503, and `backup` hung.

**Cause.** Replicas refused every read of registers while one put was in doubt. Rules save their state all the time, so that is the usual state of such an outage.

**Fix.** The read succeeds and says that it is in doubt. The harm lay only in keeping such a version.

**Test.** `TestAVersionInDoubtIsShownButNeverKept`.
