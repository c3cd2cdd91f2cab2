# A node rejoins once, when it has caught up

## The problem

In [the run on six machines](where-the-time-goes.md#the-third-question), two nodes returned after a minute. One was whole 55 s after it had started. The other was dropped from some shards six times, senders
fell 18 s behind for four minutes, and then 49 shards moved to its neighbour. Nobody had traced why.

## The trace

This is from the slower node's counters, every 15 s. Other guests took 25 to 38% of its cores.

| seen | cause |
|---|---|
| For 100 s it received 12 to 18 MB/s, about what it gets when it is whole, with only 2.6 to 4.8 cores in use | A primary filled each 2 MB of fetches from the first shard in its list, and a shard is applied on one core. So a window of 4 MB fed two to four cores, and each batch waited for its slowest shard |
| It made 2 to 5 batches a second, from a usual 130 | Likewise |
| Its first drop came 26 s after it began to listen | After 15 s a primary began to wait for any shard that had been sent everything, though the node still had its whole backlog. Writes then queued behind that, and the node was dropped for being slow |
| A survivor took a core for 15 s to warm summaries, before the node listened at all | A node that had been up for 30 s with no progress was *stuck*, and opening its shards did not count |
| 13 s passed between its replay and its listening | It counted 55 million series on one core. The log's next line is about saved summaries, and **I first blamed those** |
| It recalled 43 million keys in order to lead 20 million | The first recall ran at its start, beside the catching up, and was too old by the time that it led |
| Its log grew from 2.6 to 3.9 GB, and the moves began and ended with that | Inferred, since the controller does not log why it moves a shard: its disk passed 95%, in which the log counts twice. A shard that is sent nothing hears of no commit, so it cannot checkpoint |

My first two guesses for the moves were balance, and a node that had passed for lost. Its load was 105% of the mean, and each rejoining had reset the count toward lost.

## The rule

**A node that is gaining on a backlog joins no view that can do without it, and a node with any backlog is given no shard to lead.** The learner judges that, since only it sees all of its primaries.

| option | |
|---|---|
| A longer wait than 15 s | Not built. Any time is too short for some node. |
| Never wait for a node with a backlog | Not built. One large shard that cannot be caught up would keep all the others at two copies. |
| Each primary judges the gain | Not built. One that has sent everything sees no gain while another's backlog is applied. |
| **The learner counts the committed entries that it lacks, and says *behind* while that keeps reaching new lows** | Kept. After 15 s with none, its shards may join one by one. |

The simulation did not show the bug at first. Its entries are so small that a whole backlog fits the window, and arrives as one batch. With a window of about a second of writes, as a large node has, it did.
These are 20 shards and 40 s away, over two seeds. Both builds still had one batch for all shards.

| the writes take, of the node's time | drops, before | now | slowest write, s, before | now | whole after, s, before and now |
|---|---|---|---|---|---|
| 40% | 17 | 0 | 1.6 to 1.8 | 0.13 | 28, 27 |
| 60% | 10 to 11 | 0 | 2.7 to 3.6 | 0.19 | 62, 61 |
| 70% | 9 to 10 | 0 | 3.3 to 4.2 | 0.22 | 96, 95 |

So joining early had not even made the node whole sooner.

Fetches now take 64 KiB of each of many shards, the furthest behind first. Entries that have committed without a node are applied in turns, in the class `catch_up`. The class `repair` would not do: it rests
whenever other threads want the core, and those include the node's own merges. In a restart of everything, it had stretched one zone's replay from 20 s to up to 74.

The new frames changed the simulation's draws, and `TestCopiesThatOutlastTheLogConverge` then missed its 150 s by two. The cause was real: a node paused for a second after each copy, even a good one, which made the next longer.
Without the pause its 20 seeds take 108 to 130 s, from 120 to 152.

## On real processes

Three nodes had one core and 4.5 million of the estate's series each, which is about the series per core of six large nodes. The gateways and the load shared a fourth. One node was killed for a minute.
These are single runs, on a machine whose load was 40 to 50. The later build also has the other work of that hour, such as applying each shard by itself, so the gains are not this page's alone. No query failed, and neither build dropped the node again.

| | panel p99, ms: before, while down, after | rule p99 | slowest write, s: at the kill, after the start | whole after, s |
|---|---|---|---|---|
| before | 318, 595, 685 | 136, 290, 288 | 3.8, 0.9 | 39 |
| now | 250, 222, 423 | 130, 110, 203 | 3.2, 0.7 | 33 |

With one core, neither the fetches of many shards nor the counting on all cores can show, and they were not measured by themselves. The 3.2 s are the lease.

## A long absence

Six nodes in three zones of one core each lost a zone for 150 s, with `--rebuild-after 30s` and a checkpoint every 20 s, so that the log was gone. Those checkpoints and a loaded machine took the cores to 95% before the fault,
which I had not intended. **The copies then did not end:** 201 of 1,024 shards were back after four minutes, and for one minute none came. The sources served each chunk in the class `repair`, whose rests left it about a hundredth of a core.
Calls timed out, the returning nodes passed for stuck, and the survivors began to warm their summaries too. So copies have the class `catch_up` as well. Their bytes are paced, and that is enough.

With half the load, the cores were 40 to 50% busy, and the survivors had room. **So they rebuilt 848 shards, which took them to 90%,** since each then applied half as many writes again. No query failed until the zone returned.
Then all had to be copied back from full cores: about 2,000 queries were refused, and only 464 shards were in three zones after four minutes.

| option | |
|---|---|
| Rebuild only while queries are not slowed | Not built. The cost stays after each move has ended, so the waits would become the usual, step by step. |
| **Wait 20 times as long for a whole zone of three** | Kept. A third copy in a zone that has one is no defence against the loss of a zone. The price is that a further node's loss in that hour needs a rescue. |

With that, on another run of the same load and 135 s away, no query failed, and the zone was whole 34 s after its start. The panels' p99 was 227 ms before, 333 while it was down and 197 after. A real half hour, with gigabytes to copy, has not been run.

## Keys

When a zone was killed, no read waited for a dead node: the gateways counted no retry, and 88 hedges. The panels' p99 of 0.4 s fits the recall of keys instead, which ran 64 goroutines outside the scheduler on eight cores.

A recall now takes turns. The next backup begins it when its primary has been silent for a second, so it runs while the lease lapses. And a shard is handed back only to a node that says that it has its table.
A false alarm costs one recall, and the table's memory for two minutes.

**My first version had a new primary queue for its turns among the rules.** At full size a zone was then killed during an overload, with a backlog of rules on the survivors. The recall took about 30 s, in which they received a fifth of the usual bytes.
So once writes wait for a recall, it no longer queues, and only gives way. That has not been run at full size.

## At full size

Six nodes of 55 million series lost a zone for a minute, at 600,000 queries a minute. The nodes opened their shards in 20 and 25 s, from 45 and 56, with other work's help. The zone was whole 65 s after its start, and no node was dropped again.
But a rollout and a backlog of senders had overloaded the nodes before the fault, and 3% of queries were being refused. That became 8% while the zone was away, and 35 to 40% for two minutes after its return. Why the return was worse is not known.
The returned nodes were given their shards to lead while some 40,000 jobs of warm-up waited, and the senders' backlog was draining then too.

## A node that stays slow

Among 72 machines, one lost 30 to 45% of its cores to other guests. For nine minutes it rejoined a few shards and was dropped again, about every 30 s, and each rejoining counted as headway.
Now drops that go on for `--rebuild-after` make it give its shards away, as a leaving node does. That holds for at most one node in ten: on six nodes the copies would cost more than the drops.

I also tried to hand no shard to a node for 30 s after a stall. Four tests rightly want a node to lead again soon after a single stall, so that went.

## A shard that stayed in two zones

[We saw that once](keys-checked.md), on four nodes near their series limit. The simulation of assignment shows it at 88%, and not at 80. With two nodes down, a rescue put a copy in a zone that had one, in the place of a node
that was only down. No copy goes to a node over 85%, so that node never got its shard back.

| option | |
|---|---|
| Let a copy that brings a zone fill a node to 90% | Built. Five tests rightly failed, such as that the last node of a zone is not filled. It also does nothing at 92%. |
| **Such a rescue only stands in, until a replica is given up** | Kept. When the nodes return it is called off, and nothing is copied back. |

## Moves follow the queries' waits

After a restart of everything, moves for balance began on cores that were still full, and copied up to two shards a second for over two minutes. Copies are paced by their bytes, but a small shard's move is all
syncs, views, maps and warm-up. [A fixed bound](hot-teams.md) of 12 for each node had not kept a doubling within three times the normal p99.

| signal | |
|---|---|
| A node's own waits for its cores | Not built. They miss other processes on its machine, and the gateways, which decode every map. |
| No move for some minutes after a restart | Not built. A new leader cannot tell a restart, and a doubling needs pacing too. |
| **The gateways' waits for rules and established queries** | Kept. They already pace a sender's backlog. The leader raises and cuts the number of moves as TCP does its window. |

An overload that lasts becomes the usual within minutes, so the moves to new nodes that would cure it do get under way.

**Its gain is not shown.** Nine nodes became 18 on the same three cores, and then nine again. No query failed, and the panels' p99 was 283 ms before, 609 and 724. But other work doubled the cores' load just before the doubling:
in the 30 s before that, the p99 was under 100. Neither change had quite ended after 140 s. With twice the load the cores were 80% busy from the start, and the halving failed thousands of queries, with the moves at their fewest.

## A restart of everything

This is still not solved. 24 nodes and three gateways shared three cores, at 12,000 queries a minute. These are single runs, and my own tests disturbed both.

| | slowest replay, s | first panel, s | queries that failed after it | panel p99 over 1 s until |
|---|---|---|---|---|
| before | 74 | 25 | 2,513 | the end, at 170 s |
| with `catch_up` and paced moves | 22 | 26 | 2,546 | the end |

- The cluster was too young to have saved most of its summaries, and the queries that had waited for the replay all ran at once, on raw samples. Most failures are in the next 25 s.
- The senders' backlog drained at only about half the live rate, so it lasted the whole run. Meanwhile established reads and upkeep took ten times their usual time in turns. No one function stood out in a profile.
- Later failures were mostly at one gateway at a time, whose median was seconds while the others' was a tenth of one. It shares its core evenly with eight nodes, and needs more than a ninth.
  It could leave the load balancer while another is calm. That was not built: probes lag by tens of seconds, so all gateways could be out at once.
