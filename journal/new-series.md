# What a new series costs

Times are from four cores of a 32-core virtual machine with a load of 40 to 90. "Start" is 4c8455b0.

## The problem

The survey's first scrape took three times as long as VictoriaMetrics', and four fresh gateways needed 12 s for 12 million series. The counters of the run on 400 nodes showed why the second
matters more: behind a load balancer **each gateway defines every series**, so with four of them three defines in four are of a series that is live already. Those cost a node two thirds as much as new ones.

## Method

Three nodes and two gateways, 64 shards, and 600,000 series in whole sources from 50 connections. "New" is their first scrape, and "fresh" the next one through the other gateway. CPU is the threads' run time.

## Result

Both builds have the compiler's profile, and ran alternately on three seeds.

| | start | 660955eb |
|---|---|---|
| new: seconds | 2.2, 2.4, 2.1 | 2.0, 1.9, 1.8 |
| the nodes' CPU | 6.3, 6.0, 6.4 | 5.2, 5.0, 4.9 |
| the gateway's | 1.7, 1.5, 1.7 | 1.2, 1.3, 1.3 |
| fresh: seconds | 1.9, 1.5, 1.7 | 1.2, 1.1, 0.9 |
| the nodes' CPU | 5.0, 3.9, 4.5 | 2.0, 1.8, 1.7 |
| the gateway's | 1.8, 1.4, 1.6 | 1.4, 1.3, 1.2 |

| the survey's 240,000 new series, ms, seeds 8401 / 8402 / 8403 | start | 660955eb | VictoriaMetrics | Prometheus |
|---|---|---|---|---|
| until acknowledged | 1,468 / 1,505 / 1,441 | 1,020 / 1,367 / 1,123 | 616 / 387 / 503 | 1,821 / 1,812 / 2,031 |

**The aim of half the best peer's time is missed by far.** VictoriaMetrics keeps two copies and [acknowledges before it indexes](write-ticks.md#new-series). Our three copies take about 2.8 µs each.

## Each change by itself

These builds lack the compiler's profile, but for the last row.

| change | effect, three runs |
|---|---|
| A shard tries the slot after the last define's before it hashes. Labels are decoded into reused memory, and arrays grow once for an entry (f73abc36) | nodes, fresh: from 3.8, 3.5, 3.4 s to 2.3, 2.1, 2.1. New: from 5.9, 4.9, 5.1 to 4.8, 4.6, 4.8 |
| A gateway builds ordered, short labels in one pass (01babdf7) | gateway, new: from 1.7, 1.7, 1.6 to 1.4, 1.5, 1.2 |
| Four bits of hash in each slot of the label pool (491b27d6) | nodes, new: from 4.8, 4.9, 4.5 to 4.4, 4.0, 4.3. The unchanged gateway fell as much, so this is not shown |
| A slab of young tables is renewed at half, not a sixteenth (c1313b47) | nodes, fresh, side by side: from 1.7, 2.1, 2.7 to 1.6, 1.7, 2.3. That build also reads defines with fewer write barriers |
| A pooled hasher (660955eb) | nodes, new, side by side: from 6.3, 5.9, 6.1 to 5.2, 5.3, 5.1 |

The last was found by accident. The build with the compiler's profile was slower than the one without, because it moved 640 bytes of each key's hashing to the heap. **Take heap profiles of the build that ships.**

## What did not pay

| tried | gain | why not |
|---|---|---|
| A define also shares pairs whose position has shifted (f73abc36, removed in 84b02052) | 0.4% of the bytes | The survey's defines take 138 bytes, and I blamed metrics with different label names. That was wrong: whole sources take 60, so it is the dealing of each source to 50 queues. |
| Growing the series' arrays by half in a burst (462f4eca, removed in 4c11902e) | 2 to 7% of the nodes' CPU | The room stays until a sweep. |
| Guessing slots in the series limit's check too | none in seven pairs | Not committed. Past half of the limit, a burst's cost is the census, at a fifth of all CPU. |
| A primary turns live defines into refs before it logs them | | Not built. The guess removes the same hashing and searching on all three copies, with no second way to number an entry's results. Decoding and comparing, which it would spare two copies, are a quarter of what is left. |

What remains of a new series is flat. Page faults, copying grown arrays and the label pool are each about a tenth, and SHA-256 is 6%.
