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
