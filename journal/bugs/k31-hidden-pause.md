# A pause that was hidden from the lease clock gave stale reads

**Found by** earlier models, as an argument, and then shown in the simulation.

**How it showed.** A replica was cut off and paused with its clock standing still. Its peers dropped it and went on, and it then answered under what was left of its lease. A clock that runs over 5% slow does the same.

**Cause.** Nothing on a machine shows that time has passed while its clock stood still, so no lease can be safe.

**Fix.** A read is answered only after as many peers as grant its lease have granted one on a frame that was sent after the request came. Nothing commits without the replica until one of them has stopped
vouching for it, so that needs no clock. The frame goes out as the read begins, to the peer that answered last, and to all after 5 ms. Reads that wait together share a round trip. News is confirmed too.

**Tests.** `TestALeaseLapsesOnAClockThatLosesTime` and the two `TestRandomFaultsWithClocksThatLoseTime` in internal/write/sim, which count the stale reads that a lease alone would have let through;
`TestANodeWhoseClockStoodStillConfirmsNoRead` in internal/write/host; `TestAShardThatNoPeerConfirmsIsLeftOut` in internal/read/node/serve. No hypervisor was used.

**Attempts and guesses.** Taking the asking gateway's clock as a second opinion fails when both are on the paused machine. The first random runs found three stale reads that were the simulator's:
an ordinary pause cut a hidden one short, and the clock ran backwards.

**Cost.** Up to two more frames between nodes for each read of a node, and a round trip where the read is quicker than that. A replica whose peers have all gone silent stops answering at once, and not after 3 s.
Its frames queue behind entries, so a primary on a slow link answers late, and gateways ask another replica.

Measured with the second news shard and the gateways' positions, on 12 nodes on one 32-core machine (`tidemark-bench run --scale 0.01 --queries 12000 --history 5m --warmup 25s --duration 25s`, medians of three):
a panel's p50 rose from 4.1 to 4.9 ms and its p99 from 9.8 to 10.5 ms, and the cluster's cores from 1.05 to 1.19. Full load was not measured.
