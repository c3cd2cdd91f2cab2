# `roll` went on past nodes that ended just after their restart

**Found by** a model that tried to break the fixes of faults.

**How it showed.** Each node ended 4 s after it had come up, and five of seven were dead in the end.

**Cause.** Only the present wave was checked, and `status` passes once a dead node's shards are rebuilt.

**Fix.** After each wave, every node that has been restarted must be up. The script then left four dead, since waves had begun before the first ended.

**Test.** `TestARollStopsIfANodeOfAnEarlierWaveHasEndedAgain`.
