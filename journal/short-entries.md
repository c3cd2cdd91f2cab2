# Short defines and runs

## The problem

Loading history was slower than under 0.3.0, and four fresh gateways needed 12 s for their first scrape of 12 million series. A sample of history took 8.2 bytes in an entry, of which four repeated
the header and the gap. A define spelled out all its labels. Each byte is encrypted, sent, logged and faulted in three times, and system calls were 15 to 18% of both profiles.

## What was built

A define leaves out the pairs that the one before has in the same position, and a run leaves out its ref and gap and gives whole differences (fd32cfea). Both forms use codes that no earlier entry has.
A common prefix and suffix of bytes would be simpler, but keeps all the labels between `le` and `route` whenever both change.

The same commit has smaller changes, which I did not time one by one. The pool of labels tries the last pair of each position before it hashes, and a known series is compared without building its labels.
A rising lane widens without rewriting its cells. A slab under a load of history is renewed once half of it has moved out, where a sixteenth had it copied again and again.

## Result

Three nodes and the benchmark on four cores, alternately, on seeds 7301 to 7303. Each cell is in ascending order. One cluster of the earlier build did not start. 0.3.0 was built without the compiler's profile, and the others with it.

| | 0.3.0 | before | 886ac996 |
|---|---|---|---|
| 15 minutes of 240,000 series on 32 shards, s | 8.0, 8.1, 8.1 | 7.9, 9.0, 9.3 | 5.3, 6.3, 6.8 |
| the nodes' CPU, s | 21.8, 22.0, 22.2 | 23.4, 26.8, 28.2 | 13.6, 16.4, 18.0 |
| a first scrape of 600,000 series on 64 shards, s | 2.5, 2.5, 2.7 | 2.7, 2.9 | 1.9, 2.0, 2.1 |
| the same series through a fresh gateway, s | 1.8, 1.9, 1.9 | 1.9, 2.2 | 1.4, 1.5, 1.8 |

**The survey's first scrape gains little.** It has 240,000 series on 1,024 shards, so its entries have few defines each.

| ms, seeds 7312 / 7313 / 7314 | before | 886ac996 | VictoriaMetrics |
|---|---|---|---|
| new series | 1,350 / 1,066 / 1,495 | 1,092 / 1,205 / 1,412 | 533 / 307 / 349 |
| a rollout straight afterwards | 1,818 / 1,285 / 1,915 | 1,317 / 1,441 / 1,754 | 1,518 / 1,237 / 1,550 |

Only those two cases ran, so VictoriaMetrics may still have been indexing during the second.

## What failed, and what is left

- Widening a lane once for a whole run, and noting only a run's first and last sample, were each quicker on paper. The tests that compare runs with single appends demand equal tables and marks, so I took both out.
- Growing a shard's arrays by an eighth is over a quarter of a first scrape's allocation. Growing by half would leave that room in use until a sweep trimmed it.
- With the compiler's profile, `sha256.Sum256` allocates its state, at 4% of those bytes.
- A primary could turn the defines of live series into refs before it logs them. That would spare two of the three copies all work for a fresh gateway. [Shards now guess those instead.](new-series.md)
