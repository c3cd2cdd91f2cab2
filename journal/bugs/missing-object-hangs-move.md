# One missing object hung a move, and with it all widening

**Found by** a model that tested widening, and one that tested the bucket.

**How it showed.** The move had not ended after 150 s, gave no cause, and held the only slot.

**Cause.** Failed calls were repeated without limit, and their errors dropped.

**Fix.** All of a move's calls share one retry. A copy or a Load gives up after a minute of failures and a Begin after five, which cancels the move. The steps of the switch are still repeated until they commit. `status` and `widen` show the last error, and the node logs it. The case now ends after 70 s.

A panic in a source's copy would have ended each primary in turn. None is known, but it is now contained, and counts as a failed call.

**Cost.** An outage of a source or a target for over a minute now throws the copy away.

**Test.** `TestCallsThatKeepFailingEndAMoveOnlyBeforeItsSwitch` and `TestAPanicInACopyFailsOnlyTheCopy`.
