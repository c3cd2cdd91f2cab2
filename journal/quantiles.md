# Quantiles that invent no value

Times are from four reserved cores of a crowded 32-core virtual machine, and good to about a third. Bytes and errors are firm.

## The problem

A DDSketch answers with the middle of a bin. So 513 series of 1 had a median of 0.99005, and the greatest of some start times was 143 days early:
1% of a Unix time is half a year, and all the values were in one bin. The stated bound held, and the answers were useless. A rule stored one.

## Instants

The split allows no sketch when the step is 0. That needed no new mechanism: an exact leaf has another key, a sketch does not serve it, and demand
asks for a summary of it. A text that is used both ways is split twice. Forbidding a shape now covers both leaves, or an operator would have had to know.

## Ranges: which sketch

A step keeps each distinct value with a count, up to 4,096 on a shard. Merging never loses anything, so a gateway that gets exact parts gives an exact answer.

All three candidates fit one structure. A list of knots counts each value twice, once rounded down to a knot and once rounded up. Merging adds counts, the true
quantile lies between the two that the list gives, and an answer is exact when those agree. The candidates differ in which knots they may drop.
I raced them on 24 shards of 20,000 values, at 999 quantiles. Each cell is the bytes of a shard's step, then the worst error in value and in rank.

| data | bins that keep their least and greatest value | ranks only, as in Greenwald and Khanna | both rules (kept, b1007d9) |
|---|---|---|---|
| log-normal | 10,990; 0.73%, 0.27% | 1,536; 78%, 0.47% | 1,867; 0.75%, 0.28% |
| Pareto | 35,098; 0.66%, 0.14% | 1,536; over 1e9%, 0.60% | 6,907; 0.75%, 0.15% |
| start times | under 24; 0.02%, 50% | 1,128; 0.00%, 0.30% | 1,128; 0.00%, 0.30% |
| four clusters | 10,623; 0.56%, 12.5% | 771; over 1e6%, 0.57% | 2,385; 0.74%, 0.75% |

The losers were a throwaway test, and were not committed. Each would have noticed its miss and gone exact, but on ordinary data. The winner rounds a light bin's values to the
bin's edges, which take a byte, and keeps real values as knots only where over 1/128 of the ranks would be in doubt. Both bounds survive any merge.
It gives up only where the two ranks have opposite signs and cancel, or floats run out, and the query then goes exact as before.

It costs more to build than the DDSketch's 22 ns a value: 175 to 195 ns with `slices.Sort`, and 90 with a bucket sort (a015e8b).

The higher limit has a price. Groups of 512 to 4,096 values on a shard used to be sketched, and now each refresh moves all their values at its few steps. Sketching
the reply would cost the nodes about nine times what it saves the gateway, so I left it.

## quantile_over_time needs no sketch

I began by giving the panes the new sketch, and reckoned 48 KB a series. But a summary knows its q, and a long window's quantile moves slowly. So a series keeps a band
of 2% of the ranks to each side, and each pane keeps the samples inside it and counts the rest. If the rank leaves the band, the step reads the whole window and sets another.

| one step of a 24-hour window | time | memory a series | answer |
|---|---|---|---|
| the whole window | 160 to 255 µs | none | exact |
| DDSketch panes, as measured when they were built | 44 µs | 20 KB | within 1% |
| a band, steady values | 20 µs | 10 KB | exact |
| a band, values that only rise | 35 µs | 11 KB | exact |

Sliding one tally, by subtracting the samples that leave, would read far less. But a late sample that lands between the check for rewrites and the load would be
subtracted without having been added. Panes only add.

## A million series, exactly

Five such queries were the only failures at full load. An hour is 240 million values and 1.7 GB.

A rank sketch as the first round must sort every value on the nodes, and hold them. A random sample of series skips their evaluation too, so I took that.
The band is as wide as Bernstein's bound says. The last round counts what is outside the band and sends what is inside, so it proves itself: no state lives on a
node, and writes, failovers and a change of source between rounds can only make it miss. A miss opens that band and asks again, and a second miss asks for everything.

I had only thought of one large group. With a hundred groups of 10,000, a sample of one in 64 leaves a band of 46% at the median. I built two cures:

| a million counters, an hour at 15 s | a8b5b9d | a denser second sample (3e8a9b7) | a census (74659ba) |
|---|---|---|---|
| `quantile(0.5, …)` | 32 s, 1,714 MB | 1.5 s | 1.1 s, 44 MB |
| `quantile(0.99, …)` | | 0.8 s | 1.1 s, 51 MB |
| `by (job)` at 0.5, 100 groups | 16 s, 1,708 MB | 4.7 to 8.5 s, 530 MB | 1.6 s, 83 MB |
| `by (job)` at 0.99 | 22 s, 1,708 MB | 5.5 s | 1.1 s, 58 MB |
| `by (cluster)` at 0.9, 5 groups | 25 s, 1,716 MB | 3.5 s | 1.1 s, 46 MB |

These are single runs of one node and a gateway in 10 GiB, on 24 cores with a load average of 30 to 50. The answers were equal bit for bit. A `sum` of the same took 0.3 to 0.6 s,
which is the roofline for one round. A sample can never move less than about the cube root's share of a group, and the dense one still needed slices.
A census evaluates everything once more, but counts 16 slices of the band in 20 bytes.

At a load average of 70 the same queries took 1.7 to 3.5 s, 200 interleaved groups took 7 s, and 25,000 groups of 40 took 20 to 34 s: those move every value, as before. 4,000 groups of 250
took 48 s, probably because each core's bands passed the node's limit and the read ran again on one. Such groups now get fewer bands (a015e8b), and still took 33 s in slices at a load average of 110.
With the whole cluster on four reserved cores, a `sum` took 0.8 to 1.0 s, one group 1.9 to 2.9 s, 100 groups 2.3 and 2.7 s, and 200 interleaved groups 3.9 s. The gateway peaked at 263 MB.
On 400 nodes, `quantile by (route)` of the whole fleet took 3.0 s, where it had timed out at 30.

Counting in one pass and handling the values inside the band in a second, with no branch on the data, gained nothing: 5 to 12 ns a value both ways.

## Refreshes, and small groups

A refresh of a large quantile moved 18 MB on 400 nodes. It spent a round on a sample, which finds no band for a group of under a few hundred series, and then moved every value.
But the last result already says where each quantile was. Bands around it are narrow enough for groups of about 50, and need no sample (dd0a087). The last round proves itself as before, so a stale band costs a repeat and nothing else.
`BenchmarkWideSummary` of a median went from 64 to 49 ms.

- **Pooling the distributions of a reply lost**: 73 ms, because a pooled object is cold and a new one is not. It was not committed. Only the scratch ones are pooled.
- A small group spent its time allocating, once for each step and doubling. A series' steps now grow together (42d2b6f). That took `by (job)` only from 1.4 to 1.3 s.
- A census trades a scan for bytes. For one group of 576,000 series on three nodes of one machine it moved 26 MB in place of 63, and took 1.07 s in place of 0.7 to 0.8.
  Its price now follows the values that each node must scan, so many nodes take it and few do not. I did not time that on 400 nodes.

Groups by pod or instance are now [finished on the nodes](finishing-on-nodes.md). Thousands of small groups by any other label still move every value on a first load.

I also read the sieve, the census, the knots and the distinct count's sketch for wrong answers, and found none.
