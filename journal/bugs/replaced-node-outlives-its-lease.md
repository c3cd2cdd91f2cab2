# The old process of a replaced node answered stale reads for up to 3 s

**Found by** the model that kept the record of requests. A node that only the controllers could not hear was started again at another address, and no write waited for the old process's lease.

**Cause.** A new token was taken to mean that the old process had ended.

**Fix.** When a map changes a peer's address, a node is not ready in their shards until its last grant has lapsed, and a restarted member is confirmed only by peers that are ready.
A process that finds another address under its id sends no more frames, since those kept resetting its successor's streams.

**Tests.** `TestTheLeaseOfAProcessThatIsReplacedAtAnotherAddressIsOutwaited` and `TestAProcessThatHasBeenReplacedFallsSilent`.

**Cost.** Writes wait for up to 3 s after a quick restart at a new address.
