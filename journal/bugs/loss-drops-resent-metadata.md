# Metadata that was sent again after an accepted loss was dropped

**Found by** a model that checked its record of clients' requests. Its script was not kept, so the fix is shown only by the test.

**Cause.** A gateway sends a description once in ten minutes, and acknowledged repeats from that memory although the shard had lost it.

**Fix.** An accepted loss begins a new period. That costs a write with metadata one pass over the map's shards, which was not timed by itself.

**Test.** `TestADescriptionIsSentAgainAfterAnAcceptedLoss`.
