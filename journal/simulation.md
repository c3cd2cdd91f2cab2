# Simulating replication

We own the correctness of a primary-backup protocol, and its bugs need three or four faults to meet within milliseconds. Real processes
seldom arrange that. So the protocol has no I/O, and `internal/write/sim` runs it on a simulated clock.

## What is real and what is not

The protocol, the frame codec and the rules that join a log to a checkpoint are the product's. The network, controller, log files,
store and the loop that drives them are models. So `write/host` and `write/wal` are not covered, and have tests on real sockets and files.

A run has 1 to 6 nodes whose clocks differ by up to 4%, and 1 to 3 shards. For 40 s it draws from kills, power cuts, pauses, one-way
and two-way partitions, lost, repeated and reordered frames, a stopped controller, slow disks, old and empty disks, damage, moves and
clean stops. Only one node at a time may be missing data. Each run leaves out 40% of the kinds, so that the rest come thickly, and half
the faults are aimed just after a change of view. Then the cluster must heal, and lose one node within the promised times.

No reads are simulated. After every event, any replica whose permit is valid must hold every acknowledged write, which stands for all
the reads that could be in progress.

## The long run

Seeds 1 to 100,000 passed at `1aef188`, in 642 s on 10 cores of a shared machine. They held 38.6 million acknowledged writes, 3.7 million
views, 2.0 million kills, 386,000 old or empty disks and 395,000 copies. The slowest failover took 3.42 s of simulated time.

After the changes in `fencing.md` and to learners, the same seeds were run again and **two failed**, 47,377 and 84,172. In both, a cluster grew from
one copy to two while a view that ended a move under the old map was on its way. The shard was left with one copy, the map promised two, and
the simulator took that disk. "A proposal is safe however late" had this one exception, and the controller now refuses such a view.
All 100,000 then passed at `f13af80`, in 401 s on 2 cores with `GOGC=1600`: 38.7 million acknowledged writes, 3.8 million views, and a slowest failover of 3.42 s.
They passed again at `0b2d2c5`, as did 100,000 seeds of losses of the controllers' log, in 845 s together on 2 shared cores.

## What it found

| found by | the bug |
|---|---|
| 3 of the first 2,000 seeds | A damaged primary stepped down for peers that had caught up but were not trusted yet, won the recovery, and stepped down again, for ever. |
| seed 4,435 | One view added a joiner and, counting it as a copy, dropped a member. The joiner had just lost its disk. A joiner now counts only once it is a member. |
| seeds 15,979, 16,840 and 19,877 | **A stale read.** A replica won a recovery with entries that it had received but not applied. |
| a scripted test | **Lost writes.** A primary that had been left behind committed with a backup restarted from an old disk. That backup could not read or grant leases, but its acknowledgements counted. |
| thinking about that one | A backup with a good disk and an old map replaced its log with such a primary's copy. |
| seed 2,483 | Entries were cut, came back in a later epoch and were checkpointed before the task that undid them had run. |

The seeds belong to the simulator as it was then. The last bug has no scripted test; seed 2,483 showed it on today's faults.

## Random faults were not enough

The worst bug survived about 20,000 seeds. To learn what the simulator could not see, I removed 19 rules from the protocol, one at a
time, through a build overlay. 300 seeds caught only 8 of them, and the scripted tests 14. Writing a script for one of the five
survivors failed on the unchanged code: that was the lost write.

It needs a node that is left behind for seconds and then meets only a node with an equally old map, which independent faults almost
never arrange. With that meeting as a fault of its own, 7 of 3,000 seeds failed on the old code. Scripts now catch 18 of the 19 removals.
The other, not forgetting a peer's acknowledgements when it restarts, is repeated by the handshake that follows. 500 seeds alone still
miss at least six, so a clean long run says less than its size suggests. A new rule needs a script that fails without it.

## Planted bugs

They are planted around the unchanged protocol, by the simulated host, reader, random source or controller.

| bug | first seed to catch it | as |
|---|---|---|
| acknowledging before fsync | 0 | acknowledged while on too few disks |
| skipping the lease check | 1 | a stale read |
| reusing a position after a failover (two views share an epoch) | 60 | a position with two entries |
| reusing a position after a restart (the tokens survive it) | 0 | the same |
| not waiting for leases to lapse | 1 | a stale read |
| checkpointing what has not committed | 1 | a replica that cannot undo a dropped entry |

## The known bugs of this family

| | test |
|---|---|
| acknowledging on one copy | `TestNeverAcknowledgesOnOneCopy` |
| acknowledging before a failed backup is removed | `TestFailedBackupIsRemovedBeforeTheAcknowledgement` |
| cutting to a lagging commit mark (KIP-101) | `TestRestartDoesNotTruncateToTheCommitMark` |
| logs that diverge in a double failover (KIP-279) | `TestDoubleFailoverLeavesNoDivergedLogs`, `TestLogsOfEqualLengthAreComparedByEpoch` |
| an unclean restart that leads (KIP-966) | `TestUncleanRestartCannotLead`, `TestEmptyDiskUnderTheOldNameDoesNotVote` |
| membership races | `TestPendingJoinerIsAwaited`, `TestViewChangesAreCompareAndSet`, `TestJoinerReachesTheCommitPointAndTheEpochStart` |
| a deposed primary that answers | `TestDeposedPrimaryStopsAnswering`, `TestLeaseIsCheckedAfterAPause`, `TestRestartedGrantorWaitsOutALease` |
| leases that need the master | `TestLeasesWorkWithoutTheController` |
| heartbeats for each group | `TestFreshClusterIsWritableAtOnceAndIdleShardsAreFree` |
