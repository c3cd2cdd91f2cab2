# Sketches

Three things have no small exact state: a quantile across many series, a distinct count, and a quantile over a long window. Each
stays exact until it is large, and only a leaf that allows it ever holds a sketch. Figures are from a shared 32-core AMD EPYC
virtual machine; times are the least of several runs, unless said.

The two quantile designs below were replaced: see [quantiles.md](quantiles.md).

## Quantiles across series: DDSketch at 1%

A step keeps up to 512 values, and then bins. PromQL interpolates between two ranks, so we read both. The relative bound survives
that if the two have one sign. Otherwise it does not: between -100 and 100.5 the median is 0.25, and the sketch's error is 1. There,
and for ranks under 1e-280 or over 1e300, `Finish` returns `ErrBound` and the query goes exact. Zero, NaN and the infinities have
exact bins. Bins are never collapsed, since that gives up the bound at one end.

The bins are 0.995% wide on each side, to leave room for rounding. On Pareto, log-normal (σ = 40), Cauchy and negative data, on bin
edges, and on a mix with NaN and infinities, 201 quantiles each, the worst error was 0.995%.

I raced DataDog's `sketches-go` on 10,000 log-normal values:

| | add | encoded |
|---|---|---|
| library | 31 to 39 ns | 612 B |
| ours, binary search in sorted bins (ca6f6da) | 66 ns | 634 B |
| ours, trying the bin's place in a run without gaps first | 22 ns | 634 B |

I had expected the search to be lost beside the logarithm. We keep our own because the library refuses NaN and infinities and gives
one rank, so most of the code here would be needed around it anyway.

## Distinct counts: one structure for the set and the sketch

The exact state maps a value's 64-bit hash to a bitmap of steps. Prometheus' engine also tells groups apart by a 64-bit hash. The
usual sketch would be a HyperLogLog for each step, but a pod is present for many steps, so that repeats itself 64 times a pane.
Instead the hash is cut down to a register and a rank, and keeps its bitmap. Merging, clearing a range and the encoding are then the
same code for both. Ranks that are beaten at all their steps are dropped on packing.

One group for 64 steps, every member present throughout; times are single runs:

| members | exact | ours | `axiomhq/hyperloglog`, one a step |
|---|---|---|---|
| 1,000 | 9.6 KB | exact | 181 KB |
| 16,384 | 148 KB | exact | 1,049 KB |
| 50,000 | 418 KB | 33 KB, built in 49 ms | 1,049 KB, 400 ms |
| 500,000 | 3,949 KB | 41 KB, 315 ms | 1,049 KB, 599 ms |

So a sketch for each step would have been larger than the exact set up to about 130,000 members. Members that come and go make our
bitmaps dearer, which I did not measure.

There are 16,384 registers, so three standard errors are 2.44%. The estimator is Ertl's, which needs no bias tables. In 400 trials
each at 256, 2,000, 20,000 and 100,000 members, the root mean square error was 0.54%, 0.59%, 0.65% and 0.76%, and 1 of the 1,600
was outside the bound. That bound is statistical, and a long graph will have the odd step outside it.

At first a group turned into a sketch as a whole, once a block of 64 steps had seen 16,384 values. That was wrong twice. With 300
live pods, all new at each step, a block sees 19,200, and 51 of 64 steps were off. And one large step made its small neighbours
approximate, so a step that estimated under 256 had to be refused. Now each block has a bitmap of its sketched steps, and a step is
sketched only when it has over 16,384 values itself. The same map holds both kinds of key, since their steps never overlap. Counting by step
starts only once a block has that many keys. The price is that exact state under churn is bounded by 16,384 values a step, not a block.

## quantile_over_time: panes for each series

A summary of `quantile_over_time(0.99, x[24h])` would read 21,600 samples a series at each step. `kernel.Panes` keeps a sketch for
each 32nd of the window, and the merge of the whole ones, so a step reads only its two ends.

| one step, one series, log-normal values (medians of three) | time | memory |
|---|---|---|
| exact, by selection rather than sorting | 171 µs | none |
| panes | 44 µs | 20 KB |

That is a factor of four, not the 32 that the samples suggest: a value costs a logarithm to add, and only a few nanoseconds to
decode and select from. Hence panes are used only from 6 hours and 2,048 samples up.

Panes invalidate themselves rather than be told. One is kept only when its series has a later sample, so any write into it is on the
shard's list of rewrites. A step whose sketch cannot keep the bound, or that has histograms, is computed exactly on the spot, since
the samples are at hand. Sketched steps carry a mark through tables, and `Finish` accepts it only with no aggregation or under `min`
or `max`. A quantile of such quantiles would be off by 2%, and a sum could cancel.
