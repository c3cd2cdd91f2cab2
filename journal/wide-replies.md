# The cost of a group in a wide reply

Times are from reserved cores of a crowded machine, and good to about a third.

## What the profile said

At full load on 400 nodes, partial results were 13% of the gateways' CPU and about 2% of the nodes'. A third of the gateways' part was sorting labels, which I took for instant queries.
The only large caller that asked for sorted groups was `Engine.Measure`: it fetched every group of a shape only to count them. It now asks for a distinct count (6cb9376).

## Roofline

A refresh moves three steps of a group: about 70 bytes, a hash and a few additions. That is some 40 ns if memory is read in order, and about 150 if the group is new and needs labels and points.
`BenchmarkWide` of `read/partial` has 48 shards of 1,200 groups, and gives ns for each on one core:

| | before | after (4dec79e) |
|---|---|---|
| 3 steps, a node | 750 to 1,150 | 270 to 300 |
| 3 steps, the gateway, every shard has every group | 490 | 80 to 90 |
| 3 steps, the gateway, no group repeats | 420 | 330 to 360 |
| 240 steps, a node | 8,800 | 3,300 to 4,400 |
| 240 steps, the gateway, every shard has every group | 2,200 | 2,200 |
| 240 steps, the gateway, no group repeats | 5,200 | 3,600 |

- **Raw rows.** Bit packing took five passes to save a fifth of a noisy float. Short or noisy rows now drop only the low bytes that are zero in a whole column. That covers
  the rounding errors of sums, which have few bits. Long noisy rows are 28% larger for it in this benchmark. Alone this took a node's three steps to 560 to 830 ns.
- **Borrowed memory.** A reply's cells and rows come from slabs, and its first pane's groups and index are copied, not hashed. That gave the rest on the node.
- **Summing on arrival.** Walking a group's pieces missed the cache at each of 48 replies. Short rows are now summed as each reply comes, from end to end, while the slowest node is still working.
  Where no group repeats there is nothing to sum. The labels, points and garbage of each group remain, at twice the roofline.

End to end, from warm summaries and with 22 steps, the gains are smaller: `BenchmarkWideSummary` went from 81 to 62 ms for a histogram quantile by pod and from 47 to 40 for `topk`, in single runs, between which the summaries were also rewritten.

## Joins

The gateway hashed and sorted the info side on one core, between the two rounds. It now hashes on several and deals by the top bits. Nodes find a key by interpolation, and borrow their cells.
A join of 27,000 pods went from 73 and 78 ms to 61 and 63 (2fdc38f).

## Bytes

On 400 nodes the slow fleet-wide panels moved 6 MB each, at about 6 ns a byte. A short tail is mostly labels. Snappy finds repeats that a delta against the last group would not, and needs no new decoder.

| kB received, the benchmark's fleet at a twentieth | 3 steps | compressed | 22 steps | compressed |
|---|---|---|---|---|
| `max by (job) (a / b)` | 1,011 | 231 | 1,193 | 397 |
| `sum without (instance, pod, node)` | 2,447 | 683 | 5,646 | 3,229 |
| `histogram_quantile` by pod | 3,323 | 1,355 | 11,600 | 10,163 |
| `topk` of a sum by instance | 240 | 140 | 1,068 | 1,071 |

That was edf50ee, which compressed whatever shrank by a third. I had timed it on one core only. On four, with three large replies, `BenchmarkWide` of `read/engine` showed a
histogram quantile by pod two to three times slower than before all this work: replies are decoded on the query's goroutine, and short matches cost about 3.5 ns for each byte saved.
Summing a group's only piece there was a smaller mistake of the same kind. Now a first piece waits for `Finish`, and a table is compressed only if it is half labels and shrinks to a third.
Under the last of those rules the first two rows kept their gain at 3 steps, and the other two lost it. That benchmark is then level with the old code, within its noise, and allocates up to a third more.
I have not timed compression over a network.

## Not built

`topk(10, sum by (instance) …)` still moves every instance from three shards. A threshold algorithm could ask each shard for its best few, and then for the rest of those groups. It needs
values that are not negative, up to three rounds and another kind of patch. [Finishing on the nodes](finishing-on-nodes.md) later did that in one round, and [windows](windows.md) took the labels out of a refresh.
