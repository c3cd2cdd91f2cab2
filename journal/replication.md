# Replication: primary and backups under an epoch

All times here were measured on a 32-core virtual machine that eight other builds were using, at load averages of 12 to 45.
Counts from the simulation do not depend on that.

## The problem

The same code runs on a node that holds all 1,024 shards and on one that holds three. In the first case anything done per shard is done
a thousand times; in the second, a thousand processes pay for every wake-up. Reads must survive a crash without a pause, and go on with
no controller. Raft per shard was ruled out before this work for those reasons, and was not built or measured here.

## What we chose, and why

**Everything that repeats is per peer.** A heartbeat carries the sender's clock and echoes the receiver's, and the echo is the lease.
Which shards a lease covers is state, sent once and then only when it changes. That needs order, so each pair of nodes has a stream
whose number the receiver picks. A gap makes it pick another, and the sender restates everything. There is no retransmission code, and
a lost frame, a reconnect and a restart take one path. An idle node uses 0.18% of a core with 3 shards and 0.38% with 1,024, and in the
simulation 300 idle shards send the same frames as 3.

**Tokens in the view say who is trusted.** The first idea was a boot id per member. A shard can be damaged without a restart, so it
became a token per copy, which changes whenever the copy may have lost something.

**Only exclusion needs a lease wait.** A replica that stays in the view is still waited for, so it can read through any number of
epochs. That is why survivors never stall. The view names the one dropped member, and no second is dropped until the first is fenced,
or two dropped members could lease each other for ever. The wait runs from the last frame heard, so it overlaps the 2.5 s of detection:
writes resume 3.1 to 3.2 s after a kill, not 5.5. A dropped node that says it knows ends the wait at once, so a clean stop takes 0.07 s.

**Every epoch opens with an empty entry.** I wanted to skip it for idle shards. On paper that failed twice: an empty shard looks like
an empty disk, and one round of acknowledgements cannot prove that a view is fenced if a member restarts with an old map in between.

**The view carries a committed position.** It replaced a planned disk id, and also exposes many old disks, which an id would not.

**Silence is measured in the node's own running time,** at most two ticks for any gap, so a node that was starved accuses no one. I
first also took any batch longer than 3 s for a dead disk. Arithmetic said that a full backlog on two busy cores takes longer, so
applying now counts as progress. With three nodes and six busy loops on two cores, 1.7 million samples a second caused no change of view.

**The state machine keeps no entries.** A follower at the head gets each entry as it is appended, and any other is served from the log
file, through an index of 8 bytes an entry. Five minutes of log in memory would be about 27 GB across 400 nodes (an estimate).

## Reloads

The store applies entries before they commit, so a replica whose tail is dropped must reload from its checkpoint, and its summaries
start again. Over the same 1,000 simulated runs, with about 5,800 takeovers and 24,500 starts:

| | reloads |
|---|---|
| as built | 373 |
| a new primary does not adopt the longest surviving log | 528 |
| a restart applies its whole log, not just the committed part | 799 |

I expected adoption to matter more. I did not classify the 373. A primary that is paused or cut off, and applies writes that reach
no one, must reload under any of the three.

## When to fsync

Raced: at most one fsync per tick (`bc43d5e`, removed in `9b932be`) against starting the next as soon as there is work. Each gateway
sends a small frame to each of three nodes every 100 ms. CPU includes the gateways' share. One run of 4 s each (`BenchmarkGateways`).

| gateways | no tick: % of a core, fsyncs/s, p50 | 5 ms tick | 20 ms tick |
|---|---|---|---|
| 1 | 1.5, 21, 3.1 ms | 1.3, 20, 8.2 ms | 1.8, 20, 22.9 ms |
| 8 | 8.9, 153, 2.4 ms | 6.4, 100, 7.9 ms | 6.7, 46, 15.9 ms |
| 40 | 29.2, 531, 2.6 ms | 15.5, 166, 7.3 ms | 13.3, 48, 15.3 ms |

A tick halves the CPU with 40 eager gateways, and with one it only makes a sequential writer seven times slower. We expect a few
gateways, which already wait up to 250 ms under load, so the node has no tick. If there are ever dozens, bring it back.

## Keeping the log small

The first throughput run ended with 1,227 MiB of log against a limit of 512: every byte written. Writing and publishing a checkpoint
took turns in one queue, so nothing was published until nearly everything due had been written. With two queues, 150 million samples at
4.7 million a second peak at 590 MiB. At 6.9 million a second, with 8 cores saturated, the peak is still 1,266 MiB, so a node refuses
writes at three times the limit and asks to be dropped at four.

A shard that cannot commit cannot checkpoint, and would pin the shared log while the others fill the disk. Its entries are written
again at the end. That needed no new kind of record, because a record already replaces its shard's tail.

## Where the time goes

With 5 samples to an entry, a profile gave the store 39% of the CPU, the protocol 19% and the log 8%. For three replicas and the sender,
a sample cost about 2.8 µs at 5 to an entry, 1.0 µs at 25 and 0.9 µs at 250 (the last with checkpoints running). On a small cluster the
gateway's batching matters more than anything here.

On real processes (`tidemark up`, 120,000 series, 30,000 samples a second), with one node killed and later another paused for 7 s: the
cluster was ready 0.6 s after the command, none of 1,059 queries failed, none of 270 checked answers differed, and the slowest write took 3.1 s.

## Left open

- A replica that is slow, but never stalls for 3 s, slows its shards' writes and is not dropped.
- There is no command to accept the loss of a shard whose every copy is gone.
- A copy that is interrupted starts again from its first byte.

## Views of more than four

Hot shards got up to eight replicas. A view could drop one member at a time, and the next only once something had committed, so two dead members
stopped its writes for good. With eight members two deaths are 9 times as likely as with three, and one lost zone is enough.

| option | why not, or why |
|---|---|
| readers outside the view, leased by the primary | A lease is per peer and not per shard, so a deposed primary's grant cannot be cut off at the end of its own. |
| a class of members that grant nothing and never lead | Every rule of the protocol gets two cases, and a dropped reader still leases from a dropped voter. |
| **a lease from (n − 1) / 2 members, and as many dropped at once** | One rule, which for three or four members is the old one. |

The budget cannot be taken from the present view's size. A view may have grown since some member last heard, and that member still reads on the
smaller number of grants. So each view carries its `Slack`, which only a commit refills. With the slack made endless, the simulation finds a stale read. Seeds 1 to 12,000 passed with 5 to 12 nodes,
with and without losses of the controllers' log.
