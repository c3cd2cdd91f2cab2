# Going wide

## The problem

Every figure so far came from the dashboard workload, which is mostly sums of rates. Nobody had timed a look-up, a `label_replace`, OTLP or a
restart beside the peers. `tidemark-bench survey` times about a hundred such cases at two sizes, and checks the answers. I ran it on all three
systems, sorted by the ratio to the better peer, and worked down the list.

## Measuring

All runs were on five cores of a machine that eight others were using, with a load of 90 to 1,500 and a disk that stalled for seconds. They are
single runs. Ratios under about 1.5 mean little. My own builds and tests ran at the lowest priority on the same cores during the peers' first
runs, so I ran the peers again, undisturbed, on the reads that were close. Their writes and their viewers were not repeated.

The first survey had a fault: only VictoriaMetrics got a pause after loading. Our first query met the compaction, and a one-pod instant took
20 ms, 16 times Prometheus' time. With a pause for all it takes 0.67 ms, and I changed nothing for it. It also took five askings where it now takes
more of a quick one. So "before" below flatters the gains of the small cases. Others changed the gateway, the replies and the files in the same
hour, which is in "after" too.

## What was wrong, and what was done

| case, ms | before | after | best peer | commit |
|---|---|---|---|---|
| label names | 59 | 3.6 | 0.66 | 357d2c9 |
| label values, all pods | 86 | 5.7 | 1.2 | 357d2c9 |
| label values of a metric | 15 | 2.5 | 2.7 | 357d2c9 |
| series of a pod | 24 | 4.9 | 1.7 | 357d2c9 |
| nameless, one pod | 20 | 5.8 | 4.9 | 357d2c9 |
| label_replace | 606 | 33 | 739 | d693d2b, 4484b39 |
| join, and on | 365 | 58 | 680 | d693d2b |
| subquery of each series | 446 | 30 | 251 | d693d2b |
| subquery, instant | 290 | 35 | 551 | d693d2b |
| native quantile | 279 | 152 | 793 | d693d2b |
| native fraction of each series | 850 | 144 | 1,383 | d693d2b |
| parameter from a metric | 1,944 | 67 | 352 | c62e474, 0fc064e |
| count_values | 96 | 17 | 41 | 73b016d |
| backlog out of order | 9,303 | 5,764 | 6,996 | 0a1bc7e |

**Look-ups were the worst, at up to 58 times.** Each walked the labels of every series, and each shard sorted its own list. Now a worker keeps one
set for all its shards, and takes values from the index's columns. Label names come from a column of "shapes", the names of a series joined. A
selector with no name gets one index over the whole shard, built on demand and dropped at each sweep, so that browsing labels cannot hold memory for
good. What is left is about 3 µs of cache misses for each of 1,024 shards. A cache for the whole node would remove it, but would have to know when a
time range starts to hide a series. I did not think 5 ms worth that.

**Whatever brought every series to the gateway cost ten times a plain sum.** The split already pushed an aggregation under a join with an info
metric, as a wager on the data. The same argument covers any tower of operations that look at few labels: group by those too. Series that collide
under `label_replace` are in groups that collide, but not the reverse, so an error above the leaves now loses the wager. Subqueries of single series
and quantiles of native histograms go to the shards as wagers too. There the kernel raises a note when the data is not of the kind assumed.

I did not push `sum` under `* on` or `/ on` with any factor but one. The sum of quotients and the quotient of the sum differ by more than the order of
summation, and wholly so at zero.

**Native histograms** allocated three objects a sample and called Prometheus' `rate` at each step. A runner now lends out the same histograms for
each series, and subtracts the ends of a window that has one layout and no reset. That gave less than a factor of two. The chunk encoding is still
Prometheus', and I did not try another.

**Window parameters that are not constants** fetched raw samples, and got no summary although any repeated query is promised one. Three ways:

- Rewrite `predict_linear(x, p)` as `deriv(x) * p + predict_linear(x, 0)`. Not built: the two leaves could see different writes in flight, and give a
  value that no set of samples has.
- Ask for the parameter first, and then for the query with its value in it (c62e474). That did **nothing** for the survey's case, 2,309 ms after
  1,944, because the parameter is NaN at the first step, where there is no data yet. Real parameters change too. So the range is now cut where the value
  changes, into eight pieces at most (0fc064e).
- A horizon that is arithmetic on `time()` is a function of the step, so the kernel evaluates it (0a03f9d): 29 ms, to VictoriaMetrics' 83.

**Out-of-order backlogs** searched memory and files for each sample. A series now remembers the gap that is being filled. CPU went from 37 to 22 s,
which is still 2.6 times that of the same samples in order in the same run. Listing rewrites was a quarter of the profile before, and is untouched.

## A wrong answer that this caused

For some minutes main answered an instant summary of `sum_over_time(rate(x[5m])[1h:])` from the stats of the raw samples. A new fast path of the
summaries and my new kind of leaf were each right alone. Another's test found it. Summaries of nested leaves now have a random test of their own.

## Wrong guesses

- **Long windows and coarse steps** were suspects, and are among our best cases: 0.03 to 0.09 of the better peer's time. I changed nothing.
- **Restart** took 10.8 s in the first survey, and I was about to checkpoint on a clean stop. Then it took 3.1 s at half the size, and 1.6, 15.7 and
  2.5 s at full size. The 15.7 s fell in a time of disk stalls. In the last run 2.0 s were opening shards and replaying 270 MB of log.
- **New series** cost about 19 µs in all over three replicas and the gateway, and the profile is flat: decoding labels a quarter, growing arrays 13%,
  SHA-256 keys 10%. Checking labels without building them changed nothing that I could measure.

## Left

- A parameter that follows a moving metric, a bare range selector and some uses of `@` still get no summary. For the range selector the answer is the
  raw samples. The others would need a leaf that carries a value for each step.
- OTLP takes 10 µs a sample, ten times what remote write 1.0 does. Two thirds of the gateway's share is OpenTelemetry's decoder and Prometheus'
  translator. A cache in front of them would repeat their rules.
- Loading history grows 13 to 15 times for ten times the data. The small size probably ends before the first checkpoint, which is a third of a node's
  CPU in the large one. From 120,000 to 240,000 series the CPU time doubled (85 to 164 s).

## After strips

Strips were tuned on the main benchmark, so I ran the survey to see what they had made slower. "Before" is the build from before that work. All runs were on four cores of a 32-core
virtual machine with a load of 40 to 400, and the benchmark shared them. The seeds were 90417 and 90431 to 90436. The whole survey ran once on c0a3ebfc, with **no wrong answer and no failure**.
The earlier build ran the `write` scene and most of `read`, and the peers only `write`. That is no whole comparison, so docs/performance.md keeps its table.

**Runs one after another misled me twice.** They showed remote write 1.0 at 2.6 times its earlier time, and six window functions up to twice as slow. The write took 1.7 s in a later run, to the earlier build's 1.9.
For the reads I kept two loaded clusters of 120,000 series, and asked them in turn, seven times each. Those six were then at 0.81 to 1.08. Of 56 queries, 40 took under 0.95 of the earlier time, and three over 1.1:

| | ratio | asked 21 times more | |
|---|---|---|---|
| `count by (job) ({job!=""})` | 1.34 | 1.35 | fixed |
| `timestamp` | 1.21 | 1.01 | noise |
| a bare range selector | 1.15 | 1.14 | left, and not profiled |

### An instant had lost its quickest path

A series remembers its newest value, and a selector at one time used to take that. Strips looked only in their tables, which a checkpoint empties, and so opened files for any series without a sample since.
`newestEnds` asks the series again. In three rounds of 21 askings the query took 31, 30 and 27 ms, to 51, 45 and 39 without it and 45, 35 and 31 before strips. The cluster with the fix had been loaded four minutes after the other two.
Finding the groups, with the labels that this builds, is a third of what is left.

### Out-of-order backlogs

These were no slower than before, but listing rewrites took half of applying them. Each sample built its series' labels, the list kept them, and each checkpoint encoded them. Now a list has each series once,
and its entries have no pointers. A checkpoint saves one entry for each series. The rest of the path was cache misses in a chain, which are now prefetched a step at a time.

| builds side by side, three seeds | CPU, s | peak memory, GB |
|---|---|---|
| before strips (two of the seeds) | 30.7, 32.5 | 3.3, 3.2 |
| with strips | 34.0, 32.3, 33.2 | 3.0, 2.8, 3.1 |
| each series once (2e53d6b0) | 20.0, 20.9, 22.9 | 1.7, 1.7, 1.8 |
| and prefetching (21224507), with the runs of the next section | 18.9, 20.2, 21.6 | 1.7, 1.7, 1.9 |

I did not fold lists sooner, which would save more memory: a reader that comes just after a fold reads again all that a series' rewrites span.

### Loading history is still slower

History comes series after series. All lanes of a strip but the first then took the general path for each sample, and tables grew twenty rows at a time. `AppendRun` (f5095008) reserves the rows once, and fills a lane in one loop.
I expected a seventh of all CPU, and got 4%. That is from two runs, and `BenchmarkHistory` was too noisy to add anything.

| builds side by side: CPU in s, peak memory in GB | before strips | with strips | with runs |
|---|---|---|---|
| an hour of 48,000 series | 38.7, 3.2 | 41.3, 3.7 | 39.5, 3.5 |
| a day of 3,600 series | 68.2, 2.1 | 75.3, 2.7 | 72.0, 2.6 |

A slab is copied whole when a sixteenth of it has moved out. That suits tables that grow in step, and here they grow one after another. It is my guess for the memory, and was 3% of the profile.
Bookkeeping for each sample of a run is 5%. Another 14% was ext4 looking for an inode that had not been freed lately, while others' tests deleted files.

### Writes beside the peers

One run, with these changes, at the larger size.

| ms | Tidemark | VictoriaMetrics | Prometheus |
|---|---|---|---|
| the first scrape | 1,338 | 373 | 1,489 |
| remote write 1.0 | 1,657 | 6,137 | 12,313 |
| remote write 2.0 | 2,759 | refused | 10,763 |
| OTLP | 11,748 | 11,164 | 9,214 |
| a rollout | 2,276 | 734 | 3,666 |
| a backlog | 4,812 | 10,409 | 18,684 |
| a backlog out of order | 6,401 | 6,190 | 25,353 |

New series are the worst gap, as they were, and their profile is still flat. The largest part is the pool of labels, at a tenth.

## Before the release

An unpinned run on a crowded machine showed many reads growing 20 to 35 times for ten times the data. I suspected a slow state after a bulk load. It did not repeat:
on four pinned cores, with another seed, those reads grew 1.7 to 8.8 times. `sort_desc` took 2.6 ms in place of 21, and a nameless selector 7.5 in place of 95.
That run, of df1121f1 with 2260f93f and f5415427, had noise of its own. Its two backlogs took 14 and 17 s on 7 and 11 s of CPU, and a second run of the writes took 2.1 and 2.9 s.

| 120,000 series, old and new alternately, CPU of all members | before | after | commit |
|---|---|---|---|
| `stddev_over_time` over 10 minutes, ms | 254, 261, 260 | 55, 56, 56 | 2260f93f |
| `predict_linear` over 30 minutes, ms | 342, 348, 368 | 134, 134, 145 | the same |
| `deriv` over 5 minutes, ms | 82, 90, 98 | 48, 46, 49 | the same |
| 32 s of OTLP, s | 17.1, 14.3, 16.4 | 15.3, 13.9, 16.2 | f5415427 |

**Windows abreast.** These functions cannot slide, since they must round as Prometheus does ([rounding](rounding.md)). Each window is one long chain of dependent additions.
Gauges have few siblings, so the lanes are 16 windows of one series. The vector code adds as many samples as the shortest has, and the plain code finishes each from there.
That needs no masks, and the plain code is the twin. There is no NEON version, and an instant query gains nothing.

**OTLP** translated each metric's name twice, and grew its list of samples by doubling. The gain of 1 to 10% is within the spread of the runs. The rest is flat: a third of the handler is decoding, and a third Prometheus' translator.

Left as they are:

- Look-ups and nameless selectors take 9 to 24 ms of CPU over 1,024 shards. No function has over a tenth of it by itself. Only an index for a whole node would help, and it would have to follow every shard's moves.
- A parameter from a moving metric goes to Prometheus' engine on one core, where two thirds of the time is its regression. Splitting it into `deriv` and an intercept would round differently.

The Go module proxy refused VictoriaMetrics' cluster version, so it could not be built on the idle machine. It was timed on the busy one.
