# Several gateways, one cache

## The problem

On 400 nodes with four gateways in round robin, 41% of range queries missed the result cache ([separate machines](scale.md)).

I logged every cacheable range query, with a throwaway line, and sorted the misses afterwards. All cluster runs here are `tidemark-bench run --scale 0.01
--queries 4000 --seed 2 --warmup 150s --duration 90s` on six nodes, with the benchmark, on three cores of a machine with a load average of 50 to 160. Each was made
once, two at a time. The kernel had no `netem`, so there was **no network delay**. *Values* are the groups times the steps of the leaves that the nodes evaluated.

| before; share of 4,700 queries (of values) | 1 gateway | 4 | 9 |
|---|---|---|---|
| a hit | 90% (23%) | 74% (9%) | 54% (7%) |
| a hit that needed a second round | 0.9% (0.1%) | 5.8% (0.4%) | 13% (1%) |
| no gateway had seen it | 9.1% (77%) | 9.1% (33%) | 9.1% (28%) |
| **only another gateway had** | | 8.4% (**57%**) | 19% (**63%**) |
| the entry was too old for its short range, or discarded | 0 | 2.5% (0.5%) | 4.4% (0.7%) |
| evicted, or too large | 0 | 0 | 0 |
| values in all, millions | 3.0 | 7.2 | 8.4 |

So more gateways more than doubled the values. They added only a tenth to the raw samples read, since ad hoc queries read most of those. The second row was a surprise.

## Move the query or move the entry

Both give each text a home gateway by rendezvous hash. *Forwarding* hands the query to the home (f0ff71e, removed in abc3664). *Fetching* keeps the query, asks the home for its
entry on a miss, and leaves a copy there. A gateway keeps its own entry too, and moves one only when the steps that it spares outweigh its size and a round trip.

| nine gateways | before | forwarding | fetching (kept) |
|---|---|---|---|
| values, millions | 8.4 | 3.0 | 3.2 |
| misses of a text that had been seen | 24% | 0 | 4.6%, all of 5-minute ranges |
| second rounds | 13% | 1.4% | 3.3% |
| range queries that wait for another gateway | none | 8 in 9 | 5,491 of about 13,000 from cold |
| entries or results between gateways, MB | 0 | 70 | 36 |
| panel p50 / p99, ms | 17 / 70 | 16 / 68 | 15 / 63 |
| cores | 0.57 | 0.57 | 0.57 |
| checked answers that differ | 0 of 92 | 0 of 92 | 0 of 93 |

With four gateways, fetching read 3.2 million values in each of three runs, against 7.2. **Waits and cores did not move by more than the noise**: at this size a whole hour from a
summary costs little, and the p99 is first loads. The gain should show where a miss is 48 shards of a wide panel. I could not run that.

I had expected forwarding to win on work by more. It loses on everything that the prototype left out:

- A forwarded query may rightly take seconds, so a home that answers probes but is cut off from the nodes cannot be told from a busy one. Any deadline either doubles wide reads or adds a long wait.
  A fetch is a look-up in memory, so 40 ms is a safe deadline, and the price of a wrong one is a miss.
- The home's plan version may be behind that of the gateway that was asked. A fetched entry is checked by the asker's own round under its own plan, so nothing about versions changes.
- Timeouts, memory limits, the storm gate and demand would all have to cross over, and a hot text would need a way out. With fetching a hot text is a local hit.

What fetching gives up: each gateway holds its own copy, and two gateways that get the same first load at once both do it. Entries cross only within one build, because an
entry's positions belong to the leaves of a split, and because a fixed bug's steps should not outlive the upgrade.

## Second rounds grew with the entry's age

| age of the entry, s | 20 | 60 | 120 |
|---|---|---|---|
| second rounds, before | 5% | 20% | 39% |
| after | 2% | 3% | 6% |

A shard remembers when it wrote what in 16 marks, which it joins as they age. I simulated them: the answer for a position two minutes old was 44 s too early at the median, and 157 s at the
99th percentile. The guess allowed 15 s whatever the age, and then learned the error as the metric's lateness. Round robin makes entries older, so it showed there.

The same percentile is 37 s with 32 marks, 23 with 48 and 18 with 64. Every metric with a late source has a list on each shard, so I took 32, and the guess now allows a third of the age.
With four gateways second rounds fell from 6.2% to 1.6%, and the mean tail from 13.4 to 12.6 steps.

## Two wide queries stopped a gateway from listening

Each parallel loop left a quarter of the cores free, so two at once left none. Go then polls the network every 10 ms, and queues what it finds behind the helpers, for 10 ms each.
`BenchmarkSmallQueryBesideLargeOnes` times a round trip on loopback, on six cores:

| p50 / p99 in ms, beside so many loops | 1 | 2 | 5 | 20 | the loops' work at 20, items a ms |
|---|---|---|---|---|---|
| before | 0.03 / 0.14 | 25 / 42 | 82 / 177 | 479 / 765 | 470 |
| loops ask the scheduler for idle cores (not landed; a busier moment) | 0.04 / 2.2 | 0.04 / 2.6 | 0.08 / 4.9 | 0.44 / 4.3 | 361, against 385 then |
| loops count each other (kept) | 0.02 / 0.10 | 0.04 / 0.13 | 0.04 / 0.13 | 0.07 / 0.32 | 421 |

The first has no shared state, but the runtime counts the collector's idle workers as running, so a lone wide query would be throttled through every collection. The count is the
one package-level variable that I allowed myself.

A real gateway gained far less from that alone, because most of its burst was JSON, on one goroutine for each reply. So long replies now count too. Here a gateway on four cores got 12 wide
panels (126 MB of gzip) every 2 s, and 71 small queries a second. Three nodes and the client shared two more cores, so some of the wait is theirs. Three runs of 10 s each, in turn:

| ms | small p90 | small p99 | wide p50 | wide p90 |
|---|---|---|---|---|
| before | 35, 29, 35 | 72, 66, 73 | 590, 495, 542 | 752, 667, 748 |
| loops | 32, 32, 30 | 71, 58, 57 | 499, 477, 506 | 805, 803, 708 |
| loops and replies | 15, 16, 15 | 54, 82, 48 | 577, 485, 541 | 880, 858, 813 |

## All of it together

`--scale 0.015 --queries 6000 --seed 25 --warmup 120s --duration 120s`, four gateways, six nodes. One build with and without these changes, side by side on three cores each, and then with the cores swapped.

| | without | with |
|---|---|---|
| range queries that missed, from cold | 37%, 37% | 22%, 21% |
| panel p99, ms | 91, 94 | 89, 82 |
| whole dashboard p99, ms | 121, 126 | 118, 96 |
| cores | 0.91, 0.90 | 0.95, 0.88 |

The waits are within this machine's noise. None of 347 checked answers differed. `tidemark-bench chaos` kept every promise through a paused, killed, cut-off and old gateway, a split,
a restart without controllers, a killed node and a rolling restart.

## Wide refreshes go home

[Windows](windows.md) do not travel. On 400 nodes with eight gateways, each built its own and saw an eighth of a panel's refreshes. Windows held 5.8 GB, tails were 40 steps and more, and the slow
refreshes of all pods still moved 4.5 MB.

Fetching a window costs as much as the read that it spares. So forwarding came back for one kind of query: a refresh that reads 6,000 values a step and has a small result (4720574). That answers the objections above:

- The asker remembers how long the home took last time. It gets four times that, between 0.4 and 2 s, and then the asker evaluates the query itself. First loads, which may rightly take seconds, are never forwarded.
- A home that meets any error answers nothing, so the asker meets the error itself, and no error crosses over.
- The result is small, so the second hop is cheap.

The price is up to 2 s for such a panel when its home hangs. Its gain was not measured apart from the other changes in [that entry's results](windows.md#results). The unit tests use homes that fail or hang on purpose.

## A deadline of 40 ms collapsed on 1,000 nodes

Above I wrote that 40 ms is a safe deadline for a fetch, and that the price of a wrong one is a miss. In [the third run](headroom-runs.md) a miss was up to 150 MB, and a round trip between any two machines took 30 ms on average.
One gateway's counters over 70 s showed 755 late fetches, 2,848 that found nothing and 2,384 that found an entry. Each late one passed its home over for at least 250 ms, and until a probe came back within 20 ms.
By those figures, each home was passed over for about half of the time. So gateways disagreed about homes, left copies in the wrong places, and read whole ranges again, which kept the network full.
The same panel moved 148 MB at two refreshes in a row.

Now only silence or an error moves a home. A fetch waits as a delegated query does, while probes are answered, which also removed one of the two ways of waiting.
The price is that the queries which meet a newly dead home wait 240 ms, and not 40. Entries of up to 128 MiB travel, from 32: 54 panels with larger results were a fifth of all bytes from the nodes.

I considered a smaller window of pieces, since 4 MiB at the 160 MB/s that a gateway received is about those 30 ms. It would also slow the large replies, which are the tail, and one machine cannot show which wins. Not built.

## Left

- My first try at that table sent 100 small queries a second, which made their summary hot. Their median went from 2.4 to 15 ms, waiting for shared rounds that had two queries each.
  The pace could follow the rate, but that needs the storm benchmark.
- Prometheus' evaluator and the finish of `topk` still run uncounted.
- A late source still costs every wide refresh about 22 steps where 3 would do.
- I did not look at the nodes' side of the tail: the choice of warm replica, and the slowest of 48 shards.
