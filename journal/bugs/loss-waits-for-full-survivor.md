# After `accept-loss`, shards stayed down while the disk with the best copy was full

**Found by** the model that tested the core.

**How it shows.** One node's disk is filled to the last byte, and it is dropped. The other two lose their folders, and the loss is accepted. Reads and writes get 503 until space is freed on the first. Nothing more is lost.

**Cause,** by reading. Only the holder of the best log may resume the shard, and it must log an opening entry before it feeds the others.

**Fix.** That node frees some of its [ballast](full-disks-stop-queries-after-restart.md) for the entries that it must log. It feeds the others, and is then dropped as any full node is.

**Options that lost,** unbuilt. Going on from a worse log would lose samples that are still there. A primary that feeds others without writing is a change to the protocol.

**Open** for a node with no ballast left: `TestKnownALossIsNotRepairedFromACopyOnAFullDisk`.

**Test.** `TestALossIsRepairedFromACopyOnAFullDisk` in internal/write/host.
