# A node behind a slow link never caught up

**Found by** the model that kept the record of requests. At 10 Mbit/s, 128 MB crossed the link for a backlog of 24 MB, and no shard became whole.

**Cause.** Heartbeats wait behind entries, and a peer was heard only when a whole frame brought a new echo. After 2.5 s the primary counted as dead, and the entries that then arrived were thrown away.

**Fix.** How long a peer has not heard us is measured on its own clock, so time on the wire does not count. The transport shows the header of a frame that is slow to arrive, and the receiver's heartbeats tell the sender that bytes are coming.
Leases are as they were. The script's node is whole after 23 s.

**What lost.** Heartbeats on a connection of their own would keep a peer alive whose stream is stuck, and a grant must not overtake a revocation.

**Test.** `TestAnEntryThatIsSlowToArriveCommits`.

**Cost.** One reading of the clock for each read of a frame over 16 KiB. A replica that receives a large frame may be without a lease until it has arrived.
