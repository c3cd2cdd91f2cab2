# A rebuild took nodes to 143% of their series limit

**Found by** a model that tested how one fault leads to the next. Three nodes had a single Prometheus' series, and three a pair's. When one of the latter was lost, its shards overfilled the others, and new series stayed refused.

**Cause.** A shard's size was a count, and a node's limit assumed series like its present ones. The pair's took six times the bytes. A full node gave shards away by the same counts, which is likely how it spread.

**Fix.** [Room is in bytes](../room-in-bytes.md).

**Tests.** `TestARebuildGoesByTheBytesOfAShardAndNotByItsSeries` and its neighbours in internal/cluster/assign, and `TestACellNeedsRoomForItsBytesAndNotForItsCount` in internal/cluster/widen/policy.
