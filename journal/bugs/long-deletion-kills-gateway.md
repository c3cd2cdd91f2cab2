# A long deletion with no metric name took a gateway to twice its memory

**Found by** a model that tested the core. 0.4.0 has it too.

**How it showed.** One `delete_series` of `{user=~"ID|ID|..."}` with 5,000 UUIDs (185 KB) took a gateway of 512 MiB to 1,119 MiB, and got 503.

**Cause.** A node's frame has the whole entry once for each shard, and all frames were encoded at once: 185 KB x 1,024 shards x 3 copies.

**Fix.** `callNodes` sends a frame in parts of at most 4 MiB, one after the other, each with its own ticket. So a deletion holds one part for each node.
Sending the selectors once for each frame would save the traffic too, but changes a format, and was not tried.

**Cost.** More round trips for a deletion whose frame is over 4 MiB.

**Test.** `TestALongDeletionComesToANodeInSmallFrames`.
