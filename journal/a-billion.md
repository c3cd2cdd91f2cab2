# A billion series

## The question for separate machines

A billion series in three copies take a terabyte, so only about seventy machines can say whether [the arithmetic](a-billion-on-paper.md) holds.
The estate, a tenth of it, has run three times, with right answers and above its budget of cores. What breaks at ten times that, while there is still time to redesign it?

## The first run: they get in, and then the writes collapse

72 nodes in three zones with `--memory 26GiB`, 16 gateways and 12 senders, each on a machine of eight cores. The build is "journal: record why CI's clusters wait for its simulations", and the load
`--workload estate --scale 10 --seed 3307 --history 20m`. The rest is as in [the estate's runs](where-the-time-goes.md#method). It took 213 core-hours, and was ended early, so **no answer was checked.**

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define a billion series, with 20 minutes of samples | 646 s | 23 s on 576 cores | half of the series at 255 s, 90% at 515 s; the senders ended within 27 s, but for one | 24% computing, 11% taken by other guests, disk 5%, 8 MB/s sent; **two thirds idle** | Every request touches every node, so all ran at the pace of the slowest machine |
| live writes, after a gap of 5 to 15 minutes in each series | **2 to 3% of the samples got in** on the gateway that we read | | | 42% computing and disk 3%, on the 36 that we read | Writes waited for a few large shards, whose returning series were being looked up in files |

**One machine sets the pace.** Among 72, one always lost 30 to 55% of its cores to other guests, and which one changed. That node finished three batches a second on 2.4 cores, while the others finished thirty.
A dump showed one goroutine growing an array, and the rest waiting for the end of its batch. We killed that node after four minutes, and the rate stayed the same, since another took its place.
Two slow nodes were dropped from their shards. One of them rejoined a shard or two and was dropped again for nine minutes, each time with a change of primary.

**The gap was our own doing, and it found the worst fault.** The history would have taken another ten minutes to catch up, so we began live writes with no backlog. An outage of the senders does the same.
The nodes stood at 80 to 90% of their limits, and had retired the quiet series. For each entry that brought one back, a shard read and checksummed its metric's whole catalog in every file, under its lock.

| what it showed | measured |
|---|---|
| looking up returning series | 29% of six nodes' CPU |
| counting series near the limit | 28% |
| building a label's index under the shard's lock, once queries began | 16% of five nodes' CPU, with up to 37 readers and the writer queued |
| the limit is too low | 42 million series were 80 to 90% of it, with 10 of 26 GiB in use |
| each node holds the label pairs of all million pods | 1.2 GB, where [we had reckoned 0.7](a-billion-on-paper.md) |
| nothing can be widened | Every node was past the 60% that a new part could fill. That bound now rises with the cluster's fill |
| `status` reported 266 and 271 shards down for moments, with no dead node to blame | A node answers for all its shards at once, so one stalled machine probably made its peers' miss a probe of a second. Such shards now get a second probe |
| `cardinality` | It had not ended after 25 s, on overloaded nodes |

What held: the founding, the placement (the fullest node had 1.1 times the median), the controller, and `status` in 0.4 s.

**Wrong guess.** On paper we had looked for counts that overflow, and for work in proportion to the nodes. Nothing of that kind showed. What broke was work in proportion to a shard, since shards were ten times as large, and waiting for the slowest of many.

## The second question

A node's shards no longer wait for each other, a returning series costs 6 µs, indexes are built off the lock, and the limit is higher. Do sixty nodes now hold a billion series, with right answers, and through the loss of a zone?
