# An empty node got no large shard

**Found by** a model that tested how one fault leads to the next. A spare took a lost node's 1,020 small shards and none of its four large ones, while `status` said that no node had room.

**Cause.** An empty node assumes 1,500 bytes a series, so its limit was a sixth of its peers'. The leader compared a shard's count with that.

**Fix.** [Room is in bytes](../room-in-bytes.md). The guess now only gives an empty node a limit to show.

**Tests.** `TestAnEmptyNodeTakesWhatItsEqualHeld` and `TestAnEmptyNodeTakesWhatItsEqualHeldWhicheverShardBringsTheLabels` in internal/cluster/assign.
