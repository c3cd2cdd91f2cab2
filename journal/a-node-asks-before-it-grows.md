# A node asks before it grows

## The problem

[The limit in bytes](limit-in-bytes.md) judged only new series, by their size at rest. Samples of known series were never held back, on the assumption that the log's limit bounds them.
That holds for floats in order, which take about as much memory as log. It does not hold for much else:

| a known series gets | bytes of log | bytes of memory in 0.6.0 |
|---|---|---|
| its first late sample after a checkpoint | 1 to 9 | 512, and a copy of its labels |
| its first native histogram after a checkpoint | about 60 | 450 to 600, uncounted |
| a replica's name | its labels | about 900 |

Late samples started checkpoints, once a second, and nothing waited for those. All copies apply the same entries, so they died together, and again as they replayed their logs.

## The rule

All that a checkpoint frees has one room: what series and uncounted memory leave of 3/4 of `--memory`. At half of it the fullest shards checkpoint. At all of it late samples wait, and a sixteenth later all samples.
It replaces two guesses: a fixed sixteenth for late samples, and a 64th for all samples on a node that was near its ceiling.

**Where a write waits.** Only the last was built.

| option | why not, or why |
|---|---|
| each copy stops applying until it has room | It needs no message. But a checkpoint waits for its entries to commit, and those wait for the other copies, which may be waiting for their checkpoints. A stalled backup is also dropped from its views |
| the primary queues the frame | It wakes sooner. But the queue takes memory just when there is none, and a frame could be logged after its sender had got 503 |
| **the primary refuses the entry, and the gateway sends it again** | A full log already works so. The gateway has the deadline, and shares one retry each 200 ms among all that wait for a shard |

A backup says that it lacks room in the message that already told of its ceiling, now at each change and not only once a second. It also defers no entries unless it has room for the most that they could add: 24 MiB of deferred floats can be 4 GB of late samples.

**What reckoning costs.** To tell a late sample takes a look at its series, under the shard's lock. So a frame is first taken at its worst, 160 bytes for each of its own or 32 if it is keyed, and only one that does not fit so is decoded.
One threshold for all writes would have needed no look at all. Then a backlog would have held up every other sender of its shards.

**Replay and catch-up** have no primary to hold them back, so they write their samples to files as they go. At first those were whole checkpoints. In the midst of a task the protocol calls no position committed, so each waited 2 s in vain.
They are now written and not published, as before a deletion. The next checkpoint takes the files over.

## Smaller, and counted

- A series' late samples were a list of runs of a type made for reads, with 144 bytes of header. Now one run of floats is inline and the rest behind a pointer: about 130 bytes in all.
- A histogram's open chunk is Prometheus' own structure, and stays at 480 bytes. To count it only among the samples would have kept the old limit, with checkpoints several times a scrape and a chunk on disk for each sample.
  So it is part of the series' size, whether a checkpoint has just freed it or not. Nodes of 256 MiB take 167,000 lone histograms, where they published 630,000 and died at 410,000.
- A live series' new streams meet the ceiling. If the node is then over its limit, no room will come, and the first two get 400. With 503 the sender's other series would stop for good. A repair's streams and those of renamed replicas get 503.

## The test against the heap

`TestANodeCountsWhatEachKindOfTrafficTakes` fills a node of 64 MiB to 85% of its limit, and holds its checkpoints back until a write needs one. I expected it to pass once the above was in. It failed for eight of 14 kinds. Two were a pair's, and one the test's own fault. Of the rest:

| uncounted MB, with 188,000 series | at first | now | what it was |
|---|---|---|---|
| ten plain scrapes | 9.7 | 1.4 | tables were counted by their rows, without their room to grow |
| series with times of their own | 15.1 | 1.3 | the tables into which a strip splits |
| a rollout | 7.0 | 0.8 | those tables, and the list of ended series |
| OTLP processes that restart (76,000 series) | 8.2 | 1.4 | each further writer |

The primaries' tables of keys are counted too. They lower the ceiling and not the limit, since a failover moves them.

## Runs

Three nodes of 256 MiB and a gateway on four cores, of a machine whose load was over 100. One run each. The peak is anonymous memory, in percent of `--memory`; the collector lets garbage fill 90.
The notes of rewrites and a pair's events were made small at the same time, and the last column has that too.

| | 0.6.0 | with only the rule | now |
|---|---|---|---|
| five minutes of backlog behind the newest scrape | 150 to 162 | 106 | 88 |
| 600,000 native histograms | killed | 84 | |
| one late scrape | killed at each start | | 89 |
| an import of live series | killed at each start | | 91 |
| a sender that returns | never stored | | 89, stored in 22 s |
| a sender that gets a replica's name | killed | | 90, and 400 for 94% of the requests |

Folders that 0.6.0 had left in a crash loop, after three kills of each node, started at 89 and took the rest of the late scrape. With a peer down for half of a backlog, the peak was 98, on that peer.
**Folders that a new pair had left so started at 123.** Their acknowledged streams take 248 MB, and no checkpoint frees those.

The first backlog was bound by the cores, and the node that I watched refused no entry in its first 45 s. With the old sixteenth still in place a node wrote 60 checkpoints a second, in 30% of its time.

One node of 1 GiB peaked at 90 after a late scrape at 84% of its limit, at 88 after a backlog at 92%, and at 87 with 600,000 histograms. The cost to plain writes was not measured, since the machine was never idle.

## At 4 GiB

One node of 4 GiB with 10.2 million series, 83% of its limit, took a late scrape of them all. It peaked at 90% of `--memory`, every write got 204, and a new service got in. That is one run, on f394eeff. 0.6.0 was killed at that fill. The other triggers were not run at this size.
