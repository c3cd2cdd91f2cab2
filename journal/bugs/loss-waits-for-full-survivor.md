# After `accept-loss`, shards stay down while the disk with the best copy is full (open)

**Found by** the model that tested the core.

**How it shows.** One node's disk is filled to the last byte, and it is dropped. The other two lose their folders, and the loss is accepted. Reads and writes get 503 until space is freed on the first. Nothing more is lost.

**Cause,** by reading. Only the holder of the best log may resume the shard, and it must log an opening entry before it feeds the others.

**No fix was tried.** Going on from a worse log would lose samples that are still there. A primary that feeds others without writing is a change to the protocol, and there was no time left to test one.
It is close to [full-disks-stop-queries-after-restart](full-disks-stop-queries-after-restart.md).

**Test.** `TestKnownALossIsNotRepairedFromACopyOnAFullDisk` in internal/write/host. With room on that disk, its shard answers.
