# A deletion that its client had given up deleted corrected samples

**Found by** the model that tested replication. A gateway was cut off with a deletion in hand. The client ran it again elsewhere and wrote corrected samples, and the first gateway then deleted all 1,000.

**Cause.** The fence stopped the old deletion, but its gateway sent it again under the new one, since it had not seen the client hang up.

**Fix.** A shard says how old its fence is. A deletion does not pass one that was set over 250 ms after it began, and gets 503. Both times are durations, each on one machine.

**What lost.** Refusing to pass any fence that the gateway did not know of. Every first deletion after another gateway's would fail.

**Test.** `TestADeletionThatIsHeldUpSparesWhatFollowsItsSecondRun` in internal/write/host.

**Cost.** Of two deletions that overlap in time and shards, the earlier can get 503. So can one whose own reply was lost in a failover. For writes, see [abandoned-write-undoes-delete](abandoned-write-undoes-delete.md).
