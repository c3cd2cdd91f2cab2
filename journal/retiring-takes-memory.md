# Retiring a series takes more memory than keeping it

## The problem

[The limit in bytes](limit-in-bytes.md#floods) left one flood unprofiled: churn, wide queries and a restart took a node of 512 MiB to 138%.
The guesses were replay, mapped files, and retirement under queries. A script read each node's anonymous memory, and took a heap profile at each new high.

The restart was innocent, and so were mapped files. Nodes that had not restarted peaked too, always in the 20 s in which 450,000 series retired. Of 484 MB in one profile:

| MB | |
|---|---|
| 116 | summaries that were starting. Of that, 64 were the labels of every series in limbo, which a selection built at once and nobody counted |
| 105 | dictionaries of labels, for 53 MB of labels. Another profile had 138 |
| 99 | checkpoints, up to four at once, each with the labels and index of a catalog |
| 51 | the retired series themselves |

The limit counts what a node keeps. All of this is what it takes to let go.

## What was done

The aim was one rule: whatever copies series does so a bounded piece at a time. It took four edits, since four things copy them.
Each row is one run of 75 to 110 s, with the rows above it, on four cores that other tests shared. So differences of a few percent mean nothing.

| | peak, percent of `--memory` |
|---|---|
| before | 106 (and 138 in the first report) |
| a selection builds a retired series' labels only as it gives the series; large catalogs are written one at a time | 108 |
| no third dictionary begins while the first is read, and quiet shards let go of the old one at once | 102 |
| a full node retires in waves of 1/128 of its memory, each after the last is in files | 101 |
| large shards checkpoint one at a time, with or without a catalog | 103 |

I took the first edit for the whole cause, as it was the largest item. It gained nothing by itself: slower checkpoints kept limbo longer, and limbo kept more dictionaries.
Only the waves removed the rise at retirement. Since then the nodes stay at 80 to 89%, which is the collector's own limit, with a spike in one or two places of a run.

**The flood still fails.** The last spike had 444 MB live: two dictionaries, one checkpoint of a shard that was a quarter of the node (75 MB), and 57 MB of queries.
An earlier one was a summary that held 125 MB for a tick after new series had cut its budget. A sweep also still retires all of a shard's idle series at once.

| not built | why not |
|---|---|
| ended series stop at 55% in place of 60 | It should end the spikes. But every node would lose room for rollouts, for a shape that only a node of a few large shards has |
| a checkpoint that streams its labels | It is the right fix for the 75 MB, and changes the order of a stored format |
| the dictionary's first chunk as the sign that it is still read | It was built first. One borrowed string would have kept the node from ever replacing its dictionary, so each `Text` has a token instead |

## Merges

No flood ran long enough to show this one; it was found by reading. A merge holds each retired series of its inputs, with its labels, and only 1 GiB of files bounded that.

| 200,000 retired series | bytes each in the catalog | at the merge's peak |
|---|---|---|
| a unique label of 100 bytes | 127 | 484 |
| pods' histograms, with 17 labels | 37 | 779 |

So hours of churn would have killed a node, and again after each restart. A merge now counts 16 times its catalogs against 1/16 of the memory, and a shard keeps more files instead.
That bound yields once half of the kernel's mappings are used. A merge that streams would need a label index that is not built in memory.

## Other floods

One run each. The steady job lost no write.

| flood | seconds | peak, percent |
|---|---|---|
| a node with 700,000 lone series restarts | 45 | 86 |
| native histograms of 100 buckets | 45 | 91 |
| OTLP, a process for each series | 45 | 84 |
| a million siblings with wide queries, and then rollouts up to 2.1 million | 110 | **117** |

The last peaked before its rollouts, in which no reading passed 89. **It is another cause, and is open.** The queries' `count_over_time` got summaries with a group for each series.
Those counted 156 MB. But reading them and keeping them up fills tables in `folder.addRows`, which took 130 to 240 MB more, and no budget counts those while they fill.
To fold a bounded number of groups at a time should mend it. There was no time to build that. [One budget](one-budget.md) has since mended it, and found other causes.

## One query's share

One query could have 1.5 times the share of all, which is under 0.5.0's eighth as soon as series and summaries pass 59%. Full summaries do that, and the answer was a 422.
It may now have twice a slightly smaller share, which is the eighth up to 65%.

One node of 48 MiB at 0.5.0's series limit was asked 36 queries around that size. Both releases answered the same 20 and refused the same 16.
On three nodes of 128 MiB, 12 clients got 7 of 72 refused as overloaded by each release, and one 422 from this one. Six clients got 2 and 12 such 422s, all at the full eighth.
Which node leads the large shards differs between runs and may explain that. It was not shown.

## The flapping runaway's test, read again

Its bound rose from 300 series to 400, which [an earlier entry](quotas-checked.md#ended-series) had declined to do. **The rule of quotas calls for 400.**
A tenant whose 200 series have ended is within its quota, so it may begin 200 others, and the first 200 are never put out. `TestARollbackHasAllOfTheHeadroomAndPutsNoSeriesOut` shows that. The old bound held only by refusing rollbacks.

**But the new mechanism was looser in two ways that the test could not see,** since all its flaps took 30 s and had one home. With a quota of 100 and ten flaps:

| series stored | before | now |
|---|---|---|
| the tenant gets a new home after each flap | 1,801 | at most 400 |
| the target stays away for 3 minutes | 1,842 | at most 600 |

The wait was not saved, and it relied on series retiring within 2 minutes, which they do only on a full or growing shard. It is saved now, and lasts 15 minutes once the tenant has gained twice.
To wait 15 minutes from the first gain would hold every runaway to 400, but the rollback of any that had flapped once would lose samples for as long.

The other tests that changed with the limit follow its units, and assert what they did. The noisy sender's now reads the limit from the refusal, so only unit tests pin its value.
