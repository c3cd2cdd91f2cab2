# A deletion that waited in a paused gateway struck unless it had been run again

**Found by** the model that tested the last changes to replication.

**How it showed.** 120 of 120 samples that were written during the pause were deleted.

**Cause.** [The first fix](paused-gateway-deletes-later.md) only dated the deletion back, which matters only if another has come since.

**Fix.** A deletion stops at any pause after its beginning, with 503. So a gateway that stands still for a second fails its deletions.

**Test.** `TestADeletionThatWaitedInAPausedGatewaySparesLaterSamples`.
