# The result cache

## The problem

A one-hour panel has 241 steps and a refresh adds one. Even from a warm summary, a `histogram_quantile` over 240 buckets takes
10.8 ms for the hour and 2.4 ms for two steps (`BenchmarkPanel`, `-cpu 4`, on a shared machine). But promise 6 forbids a stale step,
and some sources are minutes late, so "old steps are final" is never true.

## Design

**Cache final results, not leaves.** The quantile above has 240 series below and 20 above, and a join has hundreds below and tens
above. A final result is smaller, and the top of the query also runs on the tail only. The price is that p50, p90 and p99 panels
do not share their common leaf; the summary does that. A leaf cache was not built.

**Validate in the same round.** The tail's request carries each shard's last position. The reply says how old the oldest write since
then is, and attests the summary for the whole range. If that write lands before the tail, the tail was too short. The second
round repeats the whole longer tail. Fetching only the missing middle looks cheaper but is wrong as it stands: it may reach a
replica that is behind the first one, and the entry would keep the newer position with the older data.

**An entry is the last result**, as one float per step, plus four earlier steps for viewers whose clocks lag. The key includes the
magnitude of the range, because Grafana's 5-minute and 1-hour views both use a 15 s step and would cut each other's entry.

**Annotations have no steps**, yet one must vanish when its cause slides out of the range. An entry is usable only if the fresh tail
raises every annotation that it has. Then the tail's annotations are the answer's. The usual one, "might not be a counter", passes.
The monotonicity info names its first step and a count, so the entry is treated as changed from that step on.

**Sharing.** Identical concurrent queries wait for the running round and share the next. Joining the running one could miss a
sample acknowledged after it began.

## Guessing the tail

`tidemark-bench run --scale 0.005 --queries 6000 --history 62m --warmup 60s --duration 60s`, seed 1, three nodes, counted by the
gateway over the whole run. One run each. The machine's load differed too much between them to compare times.

| guess | one round | two rounds | discarded | not tried | frames |
|---|---|---|---|---|---|
| each entry learns from its own last refresh (10098e9) | 5,610 | 995 | 855 | 2,076 | 25,278 |
| the gateway learns per metric, from one late write (f1f1557) | 6,360 | 74 | 854 | 2,253 | 23,820 |
| the same, from two different late writes (kept) | 6,324 | 273 | 863 | 2,074 | 24,032 |

I expected a panel's own history to be enough. But a new entry knows nothing, and the change list is per metric anyway, so any
panel of a metric can teach the others. The peak decays with a half-life of five minutes and is capped at fifteen, so that one
import does not lengthen every refresh.

Learning from one write has the fewest second rounds here, but the property test caught its flaw. In 2 of 100 random histories the
cache was never used: a few stray old samples made the expected tail longer than the panels, for minutes. Asking for a second,
different late write costs 200 more second rounds and 1% more frames, and the cache is then used in all of 400 histories.

Discards are the same in all three. A change of source causes one, and most queries moved from exact to summary during the run.

The cache held 16 MB at the end of each run.

## Left

A late source lengthens the tail of every query on its metric, even one that filters it out, since shards report the oldest write
per metric and not per selector.
