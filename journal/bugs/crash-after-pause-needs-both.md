# After a crash, one of a shard's last two copies cannot resume it (a wait that must stay)

**Found by** a model that tested the leads. One node stalled and was dropped. Everything was killed, and started without a second node. All shards stayed down.

**Why no fix is safe.** The running member cannot tell its disk from a copy that was taken before the last acknowledged write, and the fault model allows that one loss.
[Fencing](../fencing.md#a-lost-node-and-two-restarts-waiting-is-the-only-safe-thing) has the two histories. [Arbiters](../arbiters.md) do not help, since they hold no samples.
Nor can the gateways vouch for the log: they sync their record only once a second, so after a power cut it can show a loss but not rule one out.

**Test.** `TestACrashWithTwoCopiesWaitsForBothUntilOneIsGivenUp` shows that `status` names the missing node and the command, and that the command ends the wait with every sample there.
