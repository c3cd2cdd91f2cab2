# The miss storm on a running cluster

## The problem

The planner's model passed its storm test, and the controller was indeed idle on real processes (0.02 cores, 6 kB a second). What
failed was everyone else. At 10,000 queries a second on 12 cores, established dashboards went from a p99 of 81 ms to 1,036 ms.
A profile of the steady state, with every query answered from a summary, had the gateway at 5 cores and each of three nodes at 1.5
to 1.9. A node spent under a quarter of a read on merging steps. The rest went on visiting 32 shards: postings, locks, change lists.

Runs here are `tidemark-bench storm --scale 0.02 --queries 3000`, one each. The machine was shared, and for a quarter of an hour
other clusters ran on the cores that I was measuring on.

## A view of what is asked for, not of the whole summary

The design had the gateway keep a hot summary's whole merged table and refresh it each round. I did not build that. A refresh is as
long as the latest source, which is minutes, so each round would cost all groups times a dozen steps, whatever the queries want. A
storm over 600 pods of 27,000 would pay for all 27,000, fifty times a second.

Two stateless forms remained. One frame with one read per query bounds messages but leaves the node's cost as it is. One read of the
**union** of the wanted groups bounds both, and needs no new message: the union is the summary's own leaf with `pod=~"a|b|c"`. The
gateway then picks each query's groups. I built only the union.

A summary is hot from 100 reads a second, and its rounds are 20 ms apart, so the normal load never waits for one. In one storm
354,606 shared reads and 24,000 exact queries took 69,359 frames; alone, a summary read takes two.

**The cache was the hard part.** Each query's entry has its own log positions, and one read can ask about only one. The least of
them would give everyone the tail of the stalest, and could hide a position on a cut-off branch of the log. So a round asks only
what was written since the round before, and the gateway keeps the answers as a chain. An entry names its round, and its oldest
write is the least in the chain from there on. An entry from outside the chain is read again in full, once.

## Who is the storm?

Nodes already shed queries that keep missing before first-time ones. That cannot work for a storm that never repeats, which is all
first-time queries, like an incident. And by then the refused query has cost its frames.

The gateway knows more. Above 500 unanswered queries a second, a query is the storm's unless its text is older than the storm, its
dashboard is older and calm, or its selector shape is rare. Queries with no dashboard count as one calm dashboard. The storm's exact
reads share a quarter as many slots as the gateway has cores, and the rest are refused. A storm's text enters the caches only at its
second sight, which is what stops the never-repeating storm from growing the gateway.

## It first made things worse

With views and shedding in, established p99 was 1,512 ms and then 1,704. I blamed the neighbours, who were real (load 144), and lost
a run to that. A goroutine dump showed the rest: of 8,000 queries in flight, 2,747 stood at the demand table's lock, 1,982 at the lock
of identical queries, and about 2,000 were parked helping the collector. A goroutine that allocates under a lock can be drafted by the
collector while it holds it. Every established query stood in the same lines. No CPU profile shows this.

| change | |
|---|---|
| the storm gate and the miss counts | no lock |
| demand | a query that finds the lock taken leaves its observation in a queue |
| identical queries | 64 locks by the hash of the text |
| replacing a cache entry | allocates nothing under the lock |
| a storm's queries in flight | 1,024 at most, since Go has no priorities |
| the gateway's collector | runs at 200%. At 400% the gateway peaked at 4.7 GB, against 2.2 |

I made these together, so I cannot say what each earned. On quiet cores the next run had 29 ms before and 182 during.

## Where it stands

A thousand whole-hour reads ran at once when the summaries became warm, so a storm's first reads now share a limit of 32 a slot. The
benchmark had a flaw too: the flood took the timed dashboards' idle connections, and they dialled behind thousands of others. It now
has its own, and the benchmark collects garbage less often. Both changes came before these runs, of two minutes each:

| storm | established p99, before and during | benchmark's send delay, p99 | served after 60 s |
|---|---|---|---|
| never repeats | 24 and 25 ms | 2 ms | |
| repeats | 21 and 235 ms | 76 ms | 99.9% |
| repeats, with the gateway pinned to 5 cores and each node to 2 | 39 and 486 ms | 281 ms | 82% |

**The repeating storm has not met its target of twice the p99, and the pinned run also missed 95%.** In most seconds of the unpinned
run the slowest established query took under 40 ms. The p99 comes from about five seconds. Two are at warm-up and are surely ours:
three nodes on one machine each take up to half of the same cores for it. The others came with stalls of the benchmark itself. In the
pinned run those filled the second minute, while the gateway averaged 2.3 of its 5 cores. I learned afterwards that other work was
given those cores about when that minute began, so the pinned run says little. I had no quiet machine.

Next: repeat it on separate machines. If warm-up still shows, give it only its quarter while reads of summaries are waiting.

I did not build rounds that span summaries, so a storm spread over hundreds of summaries, none of them hot, still costs frames per
query. Nothing here was measured with more than three nodes, and the limits in `serve/gate.go` are as they were.

## Later: on a quiet machine

At 75c7198, with 24 idle cores for the cluster and eight for the benchmark, the repeating storm took the established p99 from 13.1 to
16.2 ms, and summaries served 95% after 5 s. That meets the target. Warm-up by then took fewer cores while summaries were being read, but
the machine differed too, so the run does not say which helped.

## A queue that fed itself

The release check after 0.5.0 ran the storm as [an earlier check](last-check.md) had, where 2.9% was refused. Now 60% was, and the gateway used 4.4 of its 28 cores. 0.5.0 did no better on that machine: side by side on 14 cores each, it refused 48% and this build 45%.
A dump showed 2,500 goroutines waiting for the lock of the cores. Two things held it for a time in proportion to the queue, which made the queue longer.

| | what held the lock | rule |
|---|---|---|
| 1 | A worker that waited for the lock, to hand in its turn, counted as having overrun. So another began, and each dispatch walked all that ran: 3.6 s of 8 | A turn ends before the wait for the lock |
| 2 | Every third turn walked the queue for the oldest job: 2.6 s of 6, once the first was mended | Each tenant's waiting workers are kept by age |

Each pair below ran at the same time, on new seeds, and swapped its cores between seeds. All have `--queries 3000 --calm 5s`. No answer differed, and no established panel failed.

| | before | after |
|---|---|---|
| rule 1: seeds 811 to 813, 70 s, 14 cores each. Refused | 34, 32 and 34% | 18, 3.9 and 1.3% |
| summaries served 95% after | 69 s, never, never | 13, 8 and 4 s |
| and their share after the first minute | 80, 77 and 73% | 85, 100 and 100% |
| established panels' p99, ms | 491, 739 and 516 | 49, 24 and 20 |
| rule 2, on top: seeds 821 to 823, 40 s, 12 cores each. Refused | 32, 40 and 9.6% | 6.6, 7.4 and 5.0% |
| summaries served 95% after | 25 s, never, 9 s | 10, 9 and 9 s |
| established panels' p99, ms, which got worse | 31, 47 and 26 | 80, 50 and 40 |

With both rules and 24 cores to itself, two storms of 40 s on seed 64 had no refusal, and an established p99 of 9 and 19 ms.

**The earlier check's own command still misses on this machine.** That is `--seed 64 --queries 3000 --calm 40s --warmup 90s`, with a storm of two minutes. These are all its runs:

| build | cores | failed or refused | served by summaries after the first minute | established p99, ms |
|---|---|---|---|---|
| neither rule | 28 | 60% | 46% | 1,006 |
| rule 1 | 28 | 71% | 35% | 491 |
| both | 24 | 60% | 40% | 710 |
| both, while we profiled it | 24 | 42% | 80% | 1,558 |

In the last, the host withheld 6 to 11 cores throughout the refusals, and they ended as that fell below 4. The benchmark's own send delay had a p99 of 124 ms. We did not read the stolen time in the other three, beside which fault tests ran on other cores.
Every query takes that one lock several times, so a holder that loses its core stops them all. That is our inference, and a quiet machine has not tested it. The next step is a queue for each few cores.

**Wrong guess.** We had seen the walk for the oldest job [on a starved gateway](the-peak.md#half-busy-one-starved-gateway-refuses-its-share) an hour before, at a ninth of the time, and left it as small. A cost under a lock that grows with the queue is never small.
