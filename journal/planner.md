# Demand and the planner

## The problem

Three misses in five minutes must give a summary, on whichever gateways they land. Ten thousand misses a second must
neither flood the controller nor hide a shape that misses once a minute. And a full budget must not thrash.

All figures here come from the model in `internal/plan/planner/world_test.go`: real demand tables and the real planner
on a fake clock, with a node that only reports sizes.

## Lifting moved from the controller to the gateway

The first design had the controller lift template labels. But lifting is only right "unless that costs more than
separate summaries", and the controller cannot know what the lifted leaf costs: misses on `pod="a"` say nothing about
how many pods there are. Ten dashboards on ten pods of a million-series metric must stay ten small summaries.

A gateway can simply ask. Once a template has four variants it counts the lifted leaf's series and groups with one instant
read, and lifts when the variants seen so far cost half as much. Variants stay out of digests while that read runs, so a
storm's first second does not put thousands of small summaries in the plan. It also shrinks the digests: a storm of 5,000
texts over ten metrics reaches the controller as ten shapes.

The cost model (series + 4 × groups + 64) is a guess at the ratios, not a fit.

## Un-lifting

A fleet of 300 dashboards shrinks to one, and that one keeps the lifted summary alive. No gateway can decide this, since another
may see the other 299. So each hit carries a 64-bit set of the hashes of the leaves that asked, and the most series that one
selected. These merge by OR and max. If a whole minimum life had at most twelve leaves, which together cost an eighth of the summary,
the planner drains it.

Draining does the rest. A draining summary still answers, but its hits count as demand, so the small summaries arrive before it goes
and no query misses. The only new rules are that narrow demand does not revive it, and that it drains for a minimum life. If the
fleet returns meanwhile, the gateway lifts again and the summary is revived intact. This is tested on the model only.

## Counting: a tag table, not a heavy-hitter table

A heavy-hitter table keeps the frequent shapes, and promise 5 is about the rare ones. At 10,000 new shapes a second, a
SpaceSaving table would need three million counters to be sure of a shape that comes three times in five minutes, and each
counter holds a key of some 200 bytes.

So a gateway keeps an 8-byte tag, time and count per shape, in a 4-way table of four million slots, and holds the key only
until the next digest. Shapes that it has seen before always queue; of those that it sees for the first time, 500 a second
do, since another gateway may have seen them too. The limit of this: during a storm of more than 500 never-repeating
shapes a second, a quiet shape whose three misses land on three different gateways may need up to two more rounds of them.

## One request cannot tell a fixed range from a sliding one

A range that ends yesterday is either an incident being reviewed or a panel with `offset 1d`. We first meant to wait and
compare requests, but a panel with a one-minute step sends the same range several times too. Now such a request counts
toward both windows, and the sliding one qualifies only once its end has moved.

Hits count as demand too when the summary that answered would soon stop reaching them. A one-hour query repeated
verbatim recedes from "now"; its next window is planned while the first still answers, and in the model it never misses
again over 40 minutes.

## Thrash: the margin was not the hard part

The test: two fleets of 20 shapes take turns at a budget that holds one fleet, for two hours. We expected a margin of two
and a half-life of 30 minutes to settle it. With turns of 2, 7 and 12 minutes, some summaries were added 5, 6 and 5 times.

The cause was the estimate. The model node reports 100 KB for summaries that the planner estimates at under 10 KB. So
the planner admitted everything, found the budget overdrawn, evicted after the minimum life, and then admitted the same
shapes again at their estimate. It now remembers the measured cost of what it removed. With that no summary is added
twice at turns of 2 and 7 minutes, and none more than twice at 12 and 30, where a fleet really is idle for longer than a
minimum life. Each removal also doubles both the margin that the shape must beat and the time that it may then stay idle.

## Rent or buy was not needed

The first design admitted a shape once its wasted work passed its backfill cost, with promise 5 as the deadline. A
backfill costs about one exact query, so three misses have always paid for it. Only the deadline is left.

## On a running cluster

**Estimates were a third too low.** I compared them with what nodes report, for a plan of 516 summaries at `--scale 0.02`.

| | guessed | measured | now |
|---|---|---|---|
| a group on one shard, 261 steps, with its series | 1,800 B | 2,680 B | 2,600 B |
| each further series | 32 B | about 120 B | 100 B |
| upkeep for one series and step | 300 ns | 330 ns | 300 ns |

The guess of 6 bytes a step forgot that rates hardly compress and that the newest pane is not packed. Under a small budget the old
guess admitted eight summaries where five fit, and nodes kept up to four of them out for the whole minimum life.

**A group costs per shard.** A group's series are spread over the metric's 32 shards, and each keeps its own steps. So a summary by
pod weighs about as much as one of every series, and 100 of 2,973 summaries held 69% of all bytes. Placing a source's series on one
shard would cut that by an order of magnitude; the planner cannot.

**50,000 summaries** broke one thing. Each newly warm summary was compared with its whole family to find what it replaces, and with
families of 5,000 the planner held its lock for so long that `/api/v1/plan` gave up on it. A plan now lists each summary under one of
its equalities, and the search goes from the old summaries to their servers. The same index serves `Candidates`. A gateway builds
it while applying a version, where before the first query after each version did, with all others waiting.

**Thrash**, with the planner as it was before these changes: `--memory 1GiB`, two fleets of 50 shapes of 30 MB each, turns of three
minutes, 32 minutes, beside a light benchmark load. There were 25 versions. Three of the fleets' summaries were evicted and none came
back; `explain`, `/api/v1/plan`, `tidemark plan` and `tidemark_plan_budget_full` all said that the budget was full. Two things were
poor. While the budget was overdrawn, small and useful summaries waited out the large ones' minimum life, ten minutes. And a summary
that a node has dropped for its own budget stays active and charged, in one case for seven minutes.

## Giving way at once

After a flood of 7,000 shapes, a new dashboard waited ten minutes and the plan held four times its budget. The minimum life shielded
summaries that nobody used, and summaries that had got in on a false estimate. Three rules replace that.

**Unused** is relative to a summary's own pace: idle for 30 s, and for half as long again as its longest recent pause. A fixed minute would
take a dashboard that refreshes every five for dead, and a fixed ten is the old fault.

That alone would make two fleets that take turns displace each other at every turn. So a shape that lost its summary for being unused displaces only
summaries that have been idle for longer than it was. The first turn costs one swap, and then the plan holds still: the thrash test passes unchanged.

**Overdrawn** by a tenth, the plan sheds the least useful at once, whatever their age, and an evicted summary is deleted in the next version. Estimates are
also scaled by how far off this plan's have been, up to 32 times. Without that, each round would admit the next part of a flood at the same false price.

In the model (`TestADashboardIsServedSoonAfterAFlood`: 7,000 shapes at thirty times their estimate, four budgets in all), 200 new panels are served within
50 s of the flood's end, an established one throughout, and nothing is added twice. Two older tests had relied on a minimum life for a summary at 30 to
2,000 times its estimate. They now give honest estimates, and keep their assertions.

**The model was not enough.** On three real nodes, with 7,000 shapes against a budget that held 950, the new dashboard was admitted after 40 s and still
missed after 80. It is added in the version that drains its victims, so for ten seconds a node holds both. The node then dropped the largest summary that was
warming, which was the newcomer, and waited a minute to retry. Nodes now drop draining summaries first and retry after 10 s, and the planner evicts unused ones
when a node refuses one in use. Bids are ordered by worth for each second asked, since a sum put every newcomer last. The same run then had all 20 panels on
summaries 50 s after the flood, and so did a repeat at a load average of 150.

## Repeats whose window changes

A request's window depends on its age, so a verbatim or time-shifted query changed keys as it aged, and each key counted to three by itself.

| cause | cure |
|---|---|
| the first three misses fell under two keys | The planner also counts along a *trail*: one leaf and step, with ends that could be one client's |
| the next window was asked for a minute ahead, and needed three requests | Three minutes ahead, and one request is enough if a summary made for it has answered it |
| a stale request went through ever longer live windows | Its successor is the fixed window, which ends the changes |
| a time-shifted panel looks verbatim until it jumps | The fixed window reaches a step further, and answers while the sliding one warms |
| three identical instants, and the next after the live window has passed | They earn the fixed instant too |
| an `@` still to come | The planner holds the need, and grants it when that time comes |

Granting both windows at the third miss was simpler, but it doubles the backfill of every long panel, whose first three requests are often the same.
A new value of a `scalar(q)` parameter still misses once. Only a summary of all its samples could foresee that, at the price of moving them all for every query.

## What still misses at full load

With a throwaway variant of `BenchmarkReplay`, I replayed nine minutes of the benchmark's schedule (seed 29, full size, four gateways) through the real demand tables and planner, with each leaf's real numbers
of series and groups. **Costs are modelled**, in series times steps, and a repeat within six minutes reads only its tail. The model's plan, of 14,700 summaries
and 34 GB, is near the 34 GB that 400 real nodes had.

Of panels, 7% miss, but nearly all of those are tiny: the 99th percentile of all panels reads 14,000 series-steps, which is 60 series for an hour. Only 0.5% read
over 100,000. Per second, panels' misses are 26 million series-steps, backfill 50 and ad hoc queries 130. So the planner can gain little in hits. The ideas:

| idea | modelled result | |
|---|---|---|
| a summary for each large metric, by every label but pod and instance | Ten of them would serve 24% of the heavy first reads, and 128 would serve 45%. Each of the largest takes gigabytes. A first load waits for its slowest panel, and the rest use `irate`, other steps or pods | not built |
| longer windows than were asked for | Would serve 13% of the heaviest misses, but is cheap only while the cluster has little history | not built |
| no summary at a costly first miss | Only 4% of all members are in summaries that are never used | left |
| price lifting in bytes, and for one window at a time | 34.3 to 26.6 GB, backfill 53 to 46; misses at the 99.5th percentile 131,000 to 163,000 | built |
| measure a lifted leaf only once its variants cost a megabyte | 1,374 reads of whole metrics down to 479, with the same memory and hits | built |

Lifting had counted series, and a whole-fleet variant has as many as the lifted leaf. But grouped by job too, that leaf had a hundred times the groups: 2.2 GB for
eight hits in one case.

## 150,000 summaries

Ten times the dashboards need over 100,000 summaries, so the cap is now 400,000. `BenchmarkChurn` times a version in which 2,500 come, 2,500 drain and 2,500 go,
three runs each on quiet cores:

| | before | after | how |
|---|---|---|---|
| a node | 39 to 42 ms, 47 MB | 13 to 15 ms, 10 MB | A drain unpacked and packed its whole page. States now lie beside the packed definitions |
| a gateway | 225 to 274 ms, 89 MB | 41 to 46 ms, 17 MB | The index was built anew. Now only a layer of recent summaries is, until it is a quarter of the plan |

What is left is mostly decoding the new leaves, which a node could put off for those that it does not keep.

## A round of 25,000 additions

At ten times the load, with a full budget, one round added 25,483 summaries. Its version took 19 s to publish on a leader of one core, which fell 6 s later. The next
leader first said that the budget had room, later published nothing for 53 s, and then drained 17,184 summaries in one version, many as "not used". Hits fell from 65% to 39%.

The logs do not say which of these causes counted most, so each has a cure and a test that fails without it. None of it had run on 400 nodes when this was written.

| cause | cure |
|---|---|
| A round could spend all the room that it believed in before any cost was measured | At most 5,000 additions and evictions in a version, and as many retirements. The most urgent go first |
| A new leader counted an inherited summary as free until nodes reported its bytes | The notes carry each summary's cost. With a full budget it also waits, for up to a minute, until nine tenths of the nodes have reported; that wait has no test |
| A summary is unused after 30 s, and time counted while the leader stood still and reports were lost | A gap of over 20 s between rounds counts as no summary's idle time, and the planner then listens for 5 s |

The cap has a price: 40,000 new shapes take 80 s to plan. Looking for the predecessors of newly warm summaries was 9% of the leader's CPU, because it asked the whole plan what
serves each old one. It now asks an index of the newly warm only. I did not time that.

## Misses across leaders

Only the leader adds up the gateways' misses, and it did so in memory. With the independent recorder, three gateways and 18 leaders in five minutes, eight shapes
waited over 60 s and the slowest 192 s. A gateway's own count helped only where it saw all three misses. And a shape that was ripe when its leader died was forgotten.

| way | |
|---|---|
| put the counts in the leader's notes | Every ad hoc query is a first miss. At ten times the load that is 200,000 keys, and the notes would be minutes old |
| send only hashes to a new leader | It could count, but not grant: the shape would need a fourth request to bring its leaf |
| gateways repeat their last five minutes of digests | Chosen. Each digest has a date, and a planner counts a date once, so a lost heartbeat needs no rule of its own |

The same run then had no slow shape, and the slowest took 48 s, with a refresh every 24 s. A rolling restart, repeated without a pause, still had one of 167 s: the gateway that had seen
a miss and the leader that had heard of it were both gone. So a gateway now saves those digests at a clean stop. Two more
such runs followed. The first listed one shape at 95 s, but with no miss after its third, so its requests in between probably met a gateway that was down. In the second the slowest took 47 s, and with
elections alone 36. If a gateway *crashes* and the leader changes within the same five minutes,
that gateway's misses are lost, and a shape may need two more.

A new value of `scalar(q)` still misses once, for the reason above.

## Nodes that warmed summaries only to drop them

I took a tenth of full load's series with a tenth of one machine's memory, and 30,000 queries a minute, which is nearly full load's dashboards. In five minutes three nodes dropped
summaries 575 times, the plan stuck at 2,100 of over 7,000, and 44.5% of panels came from summaries. There were four causes.

| cause | cure |
|---|---|
| The planner put up with 88% of the budget, and a node began to drop at 83% | It grants 82.5% at most. A node a little over waits 25 s for it |
| A node reports a summary's size only when that changes by a quarter | It reports its total too |
| The planner summed all budgets. In a large cluster a metric has few of the nodes, so those can overflow while the sum has room. They then dropped their *largest* summaries, which save the most, and the other nodes kept their parts in vain. Three nodes cannot show this one | Each node's memory is a resource of its own. A node that must act alone drops what is large and has few series |
| Costly panels get a summary at their first miss, so they filled a cold start's budget, and their minimum life then kept out everything else | A shape that saves eight times as much for its cost displaces a young summary |

With the cures, and with old steps in a file, which came at the same time, the same run had no drop, 75% of panels on summaries, and a panel p99 of 67 ms for 89.

Four rules had grown for eviction: make room, repay, relieve and lend. One contest replaces them. It charges every bid, takes out the least worthy of those on a node that is short, and then puts back,
best first, what fits after all. Worth is now a rate. A sum over time had favoured whatever came first. And it counts 64 samples for finding a series, since a cached refresh costs mostly that;
without it a day-long panel seemed worth fifteen hour-long ones.

I tuned on a replay of the benchmark's schedule through the real demand tables and planner, with one node, where **costs are modelled**: 1.2 µs a series and 5 ns a sample. The demand was over 3 GB. The rows after the first have the new measure of work.

| minutes 4 to 8 of a cold start | 1.1 GB: panels on summaries; cores for exact refreshes | 1.8 GB |
|---|---|---|
| before | 47%; 0.26 | 58%; 0.16 |
| the contest, with an absolute minimum life | 48%; 0.31 | 54%; 0.15 |
| young summaries yield at eight times | 49%; 0.26 | 65%; 0.09 |
| the same at four times | 50%; 0.24 | 67%; 0.08 |
| eight times, and 5,000 samples for a request in place of 1,000 (chosen) | 64%; 0.20 | 80%; 0.10 |

The contest alone gained nothing there, since the model has one node. By minute 16 the old planner had caught up in part (56%; 0.21 and 77%; 0.09, against 65%; 0.18 and 82%; 0.08). The price is more
warm-up while the budget is full: 0.14 cores against 0.09 at 1.1 GB.

The minimum life is weaker than it was, on purpose, and six tests that had failed changed with the design. None lost an assertion.

| test | change | why |
|---|---|---|
| `TestTheMostUsefulWinAFullBudget`, `TestNoElectionOrGatewayRestartResetsAnAge` | the newcomer is five and four times as busy, not 30 and 20 | Above eight it now wins at once, which `TestAFarBetterShapeDoesNotWaitOutAMinimumLife` requires |
| `TestACheapShapeDoesNotWaitOutALargeOnesMinimumLife` | the large summary takes 80% of the budget, not 85 | At 85 a real node drops it. The planner now evicts it, with or without newcomers: `TestNoMinimumLifeShieldsWhatItsNodeWouldDrop` |
| `TestUnusedSummariesGoWhenANodeHasNoRoomForOneInUse` | its node has a budget that is really too small | It had refused a summary with a terabyte free. The planner now goes by the node's figures |
| `TestBudgetCostsCoverage`, `TestABudgetThatIsTooSmall` | a smaller budget; more and larger summaries | With old steps in a file, theirs fitted. The first had passed on a brief peak, and the second on too high an estimate |

**A false estimate in a cold start.** Estimates were scaled by how far off others of their window's length had been. Small summaries are warm first and cost more than estimated, so
20 s into a cold start the plan counted 5.3 GB, of what turned out to be under 2.3, and said that the budget was full. They are now scaled by those of like size.

On three real nodes, after a flood of 7,000 shapes at a budget that held 800, a new dashboard was on summaries in 40 s, an established one throughout, and no node dropped anything.

## Warm-up is what new dashboards need

Two profiles of 400 nodes had shown warm-up at 3% of node CPU at 9ec81a6 and 13% at 9494ce0. I ran both builds side by side on one machine, at a tenth of full load with seed 97 and room in the budget.
Over six minutes after the start it was 2.1% and 2.2%, and the panel p99 40 and 38.5 ms. Single stretches of 20 s ran from 0 to 10% in both. One new fleet-wide dashboard is most of a minute's warm-up, and the
second profile was 8 s long. So I found no regression. In the model, four-minute averages differ eightfold.

The model also says what is warmed in the steady state, at a quarter of the size:

| share of warm-up | full load | ten times | |
|---|---|---|---|
| a new leaf, used three times or more | 76% | 56% | |
| a longer range of a leaf that has a summary | 7% | 29% | With an hour of history that is all the work again. With real history the overlap is a third or less, so I left it |
| used twice at most | 16% | 14% | Nearly all had one costly miss. Waiting for a second would cost an exact refresh for the other five in six, which is about as much, and a slow panel |

Ad hoc queries cost five times as much as all warm-up at ten times the load, and no plan can serve most of them: each has a window of its own, and `rate` extrapolates series by series.

**Sharing more.** Many panels differ only in ways that the data makes empty: `by (pod)` or `by (instance)`, a namespace beside its job, `pod!=""`. I merged those in the model's plan by their text,
which is the most that measuring could find. At ten times the load it saves 6% of the bytes and 10% of warm-up, and at full load 1% and 4%. Each read would then regroup. Not built.

**Idle life.** In the model, over minutes 30 to 90 at a tenth of the size and 20,000 queries a minute, for summaries of 1,000 series or more:

| idle life | history | cores: first loads, warm-up, upkeep | GB |
|---|---|---|---|
| 4 minutes | an hour | 0.05, 0.09, 0.15 | 2.1 |
| 10 | an hour | 0.04, 0.09, 0.18 | 2.8 |
| 20 | an hour | 0.04, 0.08, 0.22 | 3.4 |
| 10 | a day | 0.20, 0.40, 0.18 | 3.2 |
| a tenth of the span, at least 4 | a day | 0.18, 0.35, 0.20 | 4.1 |

Few dashboards are opened again within minutes, so short wins for short ranges. Four minutes would drop a dashboard that refreshes every five, so a large summary of up to two hours gets a little over five, until it has
had to come back. A longer life for long ranges saves 6% of these cores for a quarter more memory, and I left it.

## A cold start at ten times the load

On 400 nodes, four minutes after the rate went from one to ten, the plan had 100,000 summaries and 14% of panels failed. The summaries that would have saved the most were still at 0 to 5%.
Backfill took small summaries first, and the hottest node had 6,488 jobs queued.

A backfill costs about one exact read of its range, and each miss costs one too, so size cancels out: the best order is by the rate of misses. The node sees those itself, as reads that it turns
away, so the plan needs no priority. Misses are counted in doublings, which keeps the nodes in about the same order. A standby and a newly opened shard count less, and each run into the past takes some
of the lead away, so a 15-day window still cannot hold up the hour-long ones. A query that the gateway refuses never reaches a node, and is not counted.

Three nodes on eight cores, a tenth of the series, 110,000 queries a minute from an empty plan, the first 210 s, one run each:

| | small first | most missed first |
|---|---|---|
| panels that failed, of 307,941 | 16,184 | 9,248 |
| panel p90 | 477 ms | 129 ms |
| alert p99 | 724 ms | 132 ms |

The first run also had the false estimate above for a round or two, which may account for some of the gap.

Three smaller things came from the same profiles.

| | was | change | result |
|---|---|---|---|
| finding a leaf's summaries | 3.4% of a gateway | List a summary under any matcher, by a hash, with a word of marks beside the pointer | 22 to 8 µs on that run's plan, with my own marks, which the leaf's have replaced |
| measuring lifted leaves | 2.6% of a gateway, and a read of a whole metric each | Skip those that an earlier count of the same series shows too large. Sharing among a metric's expressions gained only 7% | In the model, the same plan with a third to a half fewer series read |
| compiled regular expressions | 4 to 5% of the live heap on nodes and gateways | Share them through weak pointers | 5,000 of that run's leaves: 74 to 40 ms to decode and apply, and 8.0 to 3.9 MB |

**`/api/v1/plan`** lost its figures at that size, because the leader put every summary into words and the gateway waits 3 s. The leader now sends only numbers, and the gateway adds the words from its own plan.
With 150,000 summaries that takes 0.3 s on the leader and 0.4 s on the gateway (`BenchmarkLargeFleet`).
