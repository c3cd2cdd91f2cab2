# Old steps go to a file

Packed steps were 28% of the nodes' heap at full load, and their tables' lists of groups 4% more. At ten times the queries they filled the budget. A refresh reads
the last few steps, so only a first load wants the rest, and on the replica that [stands by](standby.md) nobody does.

| Option | Outcome |
|---|---|
| A better lossless code | [About an eighth](columns.md#on-400-nodes). |
| Share the steps that two summaries have in common | Not built. Summaries of one expression mostly differ in a filter on a label that they do not group by, so their numbers differ too. |
| Keep no steps where the groups are about the series | Not built. Such a summary would cover nothing, and its first loads would decode samples. |
| Map the file | Not built. A disk's error would be a fault in any reader, and a filtered read wants a few hundred bytes of each pane. |
| **Write each ended pane to a file, and keep where each group lies** | Chosen (6c44932). |

A pane is now the sum of an open table and any number of slabs, which are bytes with no pointers. That also ended a waste: a late series used to unpack its group in the last pane, which
was then packed again. It now adds a small slab, and slabs of about one size are merged. All panes also used to end at the same moment, when one quantile's
sorting alone took 2.5 s of a two-minute profile. Each shard now has its own phase.

The file has no budget of its own in the planner. If it is full, or the disk is, panes stay in memory and are charged as before. Each group has a checksum that includes its slab's number,
so that a lost write does not pass off what the extent held before.

| the setting of [the live edge](live-edge.md), one run each | before | 6c44932 |
|---|---|---|
| summaries in memory, MB | 1,011 | 455 |
| on disk, MB | | 471 |
| the nodes' live heap, MB | 1,822 | 1,381 |

With an hour of history every long window is mostly empty, so this understates the gain for a day's. On 400 nodes the nodes had 86 GB of anonymous memory at 7c76686, with other changes too.
Slabs were then 4% of the heap. What remains of summaries is members, columns and the groups' labels. The labels of ended series were another 4%, and are no longer kept (8712675).

## A wrong answer, found on the way

One random history in about 1,600, under real goroutines, left a series out of a new summary. The series had lived and retired between two looks of the feed, while the roster still
had an entry from a summary that was gone. No part was there to be told, and the next one trusted the entry. I had thought of that case first and dismissed it as too unlikely, and then
spent several minutes on others. Random sleeps before each lock made it show within a minute, and a trace of the feed proved it. It needs three sweeps between two looks, so a running node would have to stall for many minutes.
1ea9b89 has the cure and a fixed case. 12,000 histories with such sleeps have passed since.
