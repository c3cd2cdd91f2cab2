# A write whose body took over 15 s always got 503

**Found by** a model that tested the fixes of this round.

**How it showed.** On an idle cluster, a body that took 16 s to arrive was refused. A vmagent with eight queues on a link of 20 KB/s stored 42,000 of 72,000 samples in two minutes, where 0.2.0 stored all.

**Cause.** The 15 s of a write began before its body was read. The fences for deletions then added a check that refuses an expired write before it is sent.

**Fix.** The time that reads wait for the sender is added to the deadline. A request that is older than 15 s is sent only under the fences that the gateway knew at its start.

**Test.** `TestABodyMayTakeLongerThanTheShardsMay` in internal/write/remotewrite, and `TestARequestWithASlowBodyPassesOnlyTheFencesOfItsStart` in internal/write/route.

**Attempts and guesses.** Starting the 15 s when the body is whole was the hint. A gateway that is paused in a read cannot tell that from a slow sender, so it would bring back samples that were deleted meanwhile.

**Cost.** A slow write gets 503 once if the gateway learns of a deletion while it lasts.
