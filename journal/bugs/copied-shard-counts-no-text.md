# A shard that was copied to a node counted none of its labels' text

**Found by** the model that made [room go by bytes](../room-in-bytes.md). With labels of 400 bytes, a spare showed 25% of its series limit where its equals showed 76%. So it would take more copies and series than fit.

**Cause.** A node counts a label for the pool that first puts it in the dictionary. An import decodes the state once to plan its files, and that pool was thrown away. The same was lost when a shard left, or was replaced by a new copy.

**Fix.** That first reading has a dictionary of its own. A pool that closes leaves its bytes to those that have borrowed text, which take them over when they open or at their next sweep.

**Test.** `TestTheTextOfLabelsCountsHoweverAShardHasCome` in internal/store.

**Cost.** An import has one more copy of the shard's text for a moment.
