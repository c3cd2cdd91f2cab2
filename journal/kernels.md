# Kernels and partial results

## The problem

The slowest 1% of dashboard queries are first loads and misses, which take the exact path. Before the project began,
`sum by (rate)` over 100,000 series for an hour took 17 s in the stock engine and 0.7 s in a throwaway loop. The aim was 0.3 s on
one core, or 3 µs a series, with the answers and annotations of Prometheus. **That aim is not met**; see "Where the time is".

Every figure here is from a 32-core AMD EPYC virtual machine that was shared, with a load of up to 45. One
binary's time moved by a factor of two from run to run, and a fresh, otherwise idle machine was as noisy. So races are either
interleaved in one process, or the least of 30 to 40 short runs made side by side. Trust the ratios.

## Absence is a NaN

A step with no value holds Prometheus' stale marker. It is a signalling NaN, so no arithmetic yields it. There is then no presence
bitmap in memory, a selector copies a stale marker and is done, and one test for NaN clears a whole fast path. The trap is that
negation and `abs` only touch the sign bit, and could turn another stored NaN into the marker. They leave NaN alone.

## Kernels against Prometheus' functions

The fallback for histograms and rare functions calls `promql.FunctionCalls` for each step, on points built once a series. I did
not use the engine itself: it evaluates a whole range, so an annotation could not be tied to the step that raised it, and a summary
could not forget it when that step is repaired. The fallback is also the fair rival. With 975 samples, 240 steps and a 5-minute
window, without the store (`BenchmarkKernel`, medians of three):

| function | ours | Prometheus' function |
|---|---|---|
| rate | 3.5 µs | 78 µs |
| irate | 2.5 µs | 23 µs |
| changes | 5.9 µs | 149 µs |
| avg_over_time | 10 µs | 114 µs |
| max_over_time | 7.2 µs | 78 µs |
| deriv | 61 µs | 310 µs |
| quantile_over_time | 42 µs | 559 µs |

Windows slide without subtracting. A running sum that subtracts what leaves never recovers from a NaN, an infinity or 1e100. So the
samples are cut at pivots, and each is reduced at most twice (`slide`). Where finite samples overflow, Prometheus' result depends
on the order of its operations, and the series goes to its function. `deriv` is the weak one, and is 7 of about 2,500 calls in real
dashboards with `predict_linear`, so I left it.

## rate: every bit, or one division?

In the usual case Prometheus' extrapolation cancels to `change / seconds between first and last sample`. That differs from its
result in the last place, which is enough to turn `increase(...) == 40` or `floor(...)` the other way. The promise allows a
different order of summation, not different arithmetic, so I kept every bit and looked for the time elsewhere.

| version | rate kernel, medians of three |
|---|---|
| Prometheus' steps as they stand, five divisions (70d8113) | 4.2 µs |
| usual case in its own loop, two divisions | 2.8 to 3.5 µs |
| one division, not bit for bit (a one-line patch, never landed) | 2.2 µs |

Three divisions were by 1000. `x*hi + x*lo`, with 0.001 split so that the first product is exact, gives the same bits; a test
checks four million cases. Exactness still costs perhaps 1 µs a series, a tenth of the whole scan.

## Finding windows: walk or guess

Walking the timestamps (last in bf72938) was a quarter of the rate kernel. The rival guesses each edge from the mean interval and
checks it (3f2c8bd). Separate runs could not tell them apart, and I nearly dropped the guess. Interleaved, median of 300, for 260 steps:

| samples, steps, jitter | walk | guess |
|---|---|---|
| 4 s, 15 s, 20 ms | 689 ns | 419 ns |
| 4 s, 15 s, 1.5 s | 906 ns | 541 ns |
| 15 s, 15 s, 20 ms | 356 ns | 385 ns |
| 4 s, 2 min, 20 ms | 7.0 µs | 2.7 µs |

## How much to load

- I guessed that loading each step alone pays once windows are 10 minutes apart. With the packed store a day at 15-minute steps took
  233 µs a series that way, against 109 µs for decoding everything. The threshold is now 40 minutes.
- A selector probes the last 8 s, then 64 s, then the lookback. The first version probed on long grids too, and loaded the whole
  hour twice for any series born within it.
- `increase(x[1d])` from block headers takes 10 to 16 µs a series, against about 110 µs from samples.

## Where the time is

My first scan benchmark kept the hour in one file, which hid a third of the cost. A node has a file for each 5 minutes until they
merge. With that, `sum by (rate)` took 7.6 to 8.4 µs a series, and its profile was: finding and first touching the series in each
file 35% (cache misses, as series came in another order than the files'), decoding blocks 29%, the head 7%, the kernel about 20%,
adding to the group 3%.

Selecting series in the files' order, when a range spans two files or more, gave 6.5 to 7.4 µs against 7.6 to 8.3 µs. Sorting always
was a mistake: with a plain comparison sort it took an instant query from 0.3 to 0.9 µs a series.

The next profile showed a padding buffer in the store's decoder that had begun to escape to the heap. Side by side, the scan took
8.7 to 9.0 µs with neither fix, 7.4 to 7.5 µs in file order, and 5.9 to 6.1 µs with both (8390fe8). A later pair on a busier
machine gave 10.0 to 10.5 µs against 6.7 to 6.8 µs. That is **0.6 to 0.7 s for 100,000 series**, scaled from the 20,000 of
`BenchmarkHour`, and these are best runs.

An instant `sum by (rate(x[1m]))` takes about 300 ns a series with selecting and grouping, against an aim of 100 ns for the
evaluation. About 40% is walking 15 samples of the head.

What I would try next: a store call that returns only the samples at given times, and the header's word that a block has no reset.
`rate` needs a quarter of the timestamps and of the conversions to float, and then no scan for resets.

## The packed form

A stored pane and a message are the same bytes, so there is one codec. A refresh reads the last two steps of a 64-step pane, which
XOR chains cannot do without the other 62. So a column is a base and numbers of one width. For 64 values:

| values | ours | all 64 | last 2 | Prometheus' XOR chunk (with timestamps) | all 64 |
|---|---|---|---|---|---|
| constant | 2 B | 27 ns | 6 ns | 28 B | 248 ns |
| integers near 1e9 | 71 B | 124 ns | 19 ns | 116 B | 638 ns |
| two decimals | 108 B | 148 ns | 18 ns | 529 B | 929 ns |
| a rising counter | 132 B | 108 ns | 20 ns | 173 B | 778 ns |
| noise, as rates are | 413 B | 78 ns | 26 ns | 437 B | 882 ns |

Rates do not compress: a pane of one group is 1,271 B open and 559 B packed. Only dropping low bits would help, and that is not the
same answer.

A sum keeps its rounding error, or shards holding `1e100 + 10` and `-1e100` would give 0. For `rate`, `irate` and `increase` the
error is folded in and dropped on packing, since their values do not cancel.

The first profile of a gather was not the merge. It was write barriers from a decoder that resliced its input, and copies of a
five-field struct that Go would not keep in registers. Fixing those (5c1830e) took a two-step fold from 174 to 85 ns, and the merge
of 800 two-step groups from 365 to 179 µs, in single runs.

## Where we differ from Prometheus

- Ties in `topk` go to the smaller label set. Prometheus' choice depends on how its heap falls, and cannot be merged.
- In a group with several faults at one step, such as floats and two kinds of histogram, Prometheus warns of the first that it
  meets, and we of each.
- A sum or variance across series that overflows part-way depends on the order of series, there as here.

## Series that differ only in type or unit

`sum(rate(m[1m]))` added two series that Prometheus refuses as one label set. They hash to different shards, so no shard can see
the pair, and never pushing an aggregation below a name-dropping function would cost every query its summary. So a table carries one
number for the `__type__` and `__unit__` of all the series it read, filtered ones included. If they differ, the gateway splits the query
again with the leaf ending at that function, and keeps that split for ten minutes. A metric with one type, or none, pays two label
look-ups a series, which I did not measure. A summary remembers a mix for as long as it lives.

## A sketch that cannot keep its bound

The gateway went exact and counted a miss for the sketched leaf, which the planner saw as already served, for ever. The miss now
counts for the leaf without its sketch, and a failed sketch falls to the next candidate that has none.
