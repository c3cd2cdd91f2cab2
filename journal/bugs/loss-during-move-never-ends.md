# A moving shard that was down to one whole copy waited for ever

**Found by** the model that kept the record of requests.

**How it showed.** Three of the four members of a moving shard's view were lost for good. After the documented steps its writes and queries still got 503, and `accept-loss` found nothing to accept.

**Cause.** The survivor may drop no one until it has a second whole copy. The controller added no joiner until the view had shrunk.

**Fix.** Members that are down, and lost or written off, do not count towards the view's width. With each of the four as the survivor, the script ends with no shard waiting.

**Test.** `TestAShardThatLosesThreeOfFourMembersDuringAMoveGetsAJoiner` in internal/cluster/assign, which fails without it.

**Cost.** Such a view has five members for a moment.
