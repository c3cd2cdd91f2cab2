# One budget of memory for a process

Figures are from four cores of a 32-core virtual machine with a load of about 45, which ran the cluster, its clients and often other tests.
A figure is the highest anonymous memory of any 20 ms, in percent of `--memory`. The collector lets garbage fill 90%, so that is the floor. "Before" is 18c4de80.

## The problem

[Two floods](retiring-takes-memory.md) took a node past its `--memory`, and each earlier fix had mended one allocation. A gateway had 20 limits that added up to twice its memory.
Every limit had its own arithmetic, and none could see memory that nobody had counted.

## The rule

Beyond a small part that it is sure of, a pool gets only what the live heap leaves, and caches give way first. [The internals](../docs/internals/memory.md) have the shares.

| option | why not, or why |
|---|---|
| limits that add up to 100% | Not built. Every one would be halved, though hardly two are ever full together. It still misses what is not counted. |
| branches with limits between the root and the pools | Not built. A sure part, and a first claim for whoever waits, already keep queries from starving writes. |
| the heap alone, with no pools | Not built. It is known only after a collection, and 16 large requests begin within one. |
| **pools that count, and the heap for the rest** | kept |

The heap less the pools is two numbers. A query that ends during a collection is marked live, and no pool has it any more. Work must take that memory as used, since it is until the next collection.
But caches, summaries and the series limit go by the pools' peak. Otherwise each wide query would evict summaries that take minutes to warm.

## Floods

| | before | after |
|---|---|---|
| `BenchmarkFloods/rollouts`, 70 s, alternately | 147, 112, 101 | 92, 92, 93 |
| `BenchmarkGatewayFloods/everything`, 30 s, alternately | 164, 171, 168 | 92, 87, 94 |
| `BenchmarkFloods/all_at_once`, 110 s | 102 (one run, and 103 earlier) | 96, 93, 99 |

The floods have no seed; their timing differs at each run. The steady job lost no write in any. The third runs shared their cores with another cluster.
The last flood leaves little room: a shard there is a quarter of the node, and its checkpoint cannot be refused. Its 99 came while new series took 50 MB in a second, and the summaries' budget was that of the last tick. A growing part now asks for it anew.
The other floods of nodes, of 35 to 110 s and once each, gave 64 to 90, and 97 with native histograms. Each kind of request alone, from 64 clients, took the gateway to at most 89.

## What each step gave

One run each, of 110 s, with the rows above it. **The first pass proved nothing.** Two later runs failed, each by a cause that it had not met.

| step | rollouts | all at once |
|---|---|---|
| before | 131 | 102 |
| the budget; summaries count their news, panes and reads as those grow | 95 | 94 |
| a backfill makes its rows only once it has its memory; [a larger series limit](limit-two-fifths.md) | 96 | **107** |
| checkpoints and saves wait for queries to stop; no warm-up in a full process | **141** | 99 |
| a merge of a pane is counted every 512 groups; all work stops while the collector is behind; room for the largest shard's checkpoint | 93 | 99 |
| the runtime's own 32 MiB count against the series | the table above | the table above |

On the gateway, the budget alone gave 109. Long forms took 140 MB before any query's account began. With those counted at the door it gave 95.

## Wrong guesses

- **The tables of `folder.addRows` were not the main cause.** The first profile had 140 MB of news for the summaries, and 100 MB of panes. The inboxes were even counted.
  But only a tick evicted, and the tick was busy with the upkeep that made them grow. Now the part that grows stops itself.
- **A backstop stops only work that asks.** The 141% was a few reads that each merged a pane of 250,000 groups in one call. They had all begun after one collection, and ended before the next.
  So the budget also reads the heap with its garbage, as often as every 10 ms. A new loop that allocates without asking can still overrun it.
- **Counting too much hides as much.** A query that had waited for 64 MB was counted twice, and the series limit saw no uncounted memory at all. Any estimate that is too high has this fault until the memory is really used.
- **One queue for all pools** made every release walk past all waiting writes: 5.9 µs with 2,000 of them, against 30 ns with a queue for each pool.

A part can now be stopped in the midst of its news. `TestSummariesThatRunOutOfMemoryNeverAnswerWrongly` does so at every seventh check, and compares each answer with a scan and with Prometheus' engine.
With the part left readable after such a stop, all five seeds failed.

## What it cost

The source grew. The pools' callers keep their own policies, such as who steps aside and who is cut off, so only the semaphores, two meters and one wrapper went.
Alerts, demand, backtests, merges and indexes still have no pool, and count only through the heap.

## The wide queries that got 422

On three nodes, [12 of 72 queries got 422 where 0.5.0 refused 2](retiring-takes-memory.md#one-querys-share). The smaller share of one query was not the cause.
A gateway sends a read to one node if the last read of its shape had under 200,000 samples, and spreads it if it has seen none. Many series with long labels have few samples and take much memory.
So the same query passed the first time and failed afterwards, and the count depended on which queries came first.

Six clients asked 72 such queries of three nodes of 128 MiB, three times for each build. 0.5.0 answered the three smaller sizes once or twice in 12, and this build did likewise with the larger ones.
(This build held fewer of the series, so the counts do not compare.) Now a read that one node finds too large is asked again of all its holders.
That took the 422s from 49 to 53 of 72 down to 21, in one run. The rest are probably calls that were hedged, and so spread unevenly.
The first version left a hedged call noted as one that might yet answer, and 8 of the 72 queries waited until their timeout.
