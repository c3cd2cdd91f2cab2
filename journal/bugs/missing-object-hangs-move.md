# One missing object hung a move, and with it all widening

**Found by** a model that tested widening, and one that tested the bucket.

**How it showed.** The move had not ended after 150 s, gave no cause, and held the only slot.

**Cause.** Failed calls were repeated without limit, and their errors dropped.

**Fix.** All of a move's calls share one retry. A copy or a Load gives up after a minute of failures and a Begin after five, which cancels the move. The steps of the switch are still repeated until they commit. `status` and `widen` show the last error, and the node logs it. The case now ends after 70 s.

A panic in a source's copy would have ended each primary in turn. None is known, but it is now contained, and counts as a failed call.

**Cost.** An outage of a source or a target for over a minute now throws the copy away.

**Test.** `TestCallsThatKeepFailingEndAMoveOnlyBeforeItsSwitch` and `TestAPanicInACopyFailsOnlyTheCopy`.

**It came back.** [A later change](../moves-that-end.md#an-overload-blocked-its-own-cure) took the minute's limit away, so that an overload would not cancel a move, and turned the test round with it. The release's run of old cases found the hang again.
Now the cause decides, and no clock: an object that is missing or damaged cancels the move at once, and a bucket that does not answer is waited for. The case ends after 5 s.
`TestAMoveThatNeedsAMissingObjectMakesWayForOthers` has the outcome. An object that goes between its copy and the count still holds the move, until it is back or `widen --cancel`; `status` names it.
