# A summary for every form

## The problem

Promise 5 holds "for any query repeated verbatim", and the docs listed forms for which it did not. That list came from reading
the splitter. Nothing ran a query through the real demand table, planner and nodes to see what happened to it.

`TestEveryFormGetsSummaries` in `read/engine` does. It repeats 26 chosen forms in each of seven ways (aligned, aligned to long
steps, whole seconds, two verbatim ranges, now, a verbatim instant), and boards of random queries. It asserts on the path, and
compares one answer in six with Prometheus. `-adaptations N` runs more boards.

## The true list

19 of the 26 failed on the code of that day.

| form | was it listed? |
|---|---|
| bare range selectors; `anchored` and `smoothed` | yes |
| `@` under `predict_linear`, in an aggregation's parameter, or in a shifted subquery | yes |
| a parameter that changes at most steps, or stands in a subquery or beside `@` | yes |
| a parameter of an **instant** query that changes between requests: each value was a new leaf | no |
| `timestamp(x offset D @ T)` | no |
| a subquery with no step in its range: it read nothing, but counted as an exact leaf | no |

I expected `topk(… @ end())` and `@ start()` to fail, and they passed. The test's longest step is four minutes. A model with
steps of up to an hour (`TestLeavesThatJumpWithTheirPanelStopMissing`) found the gap that users would meet most:

| leaf, refreshed each minute | step | misses in 240 requests | plan versions in those four hours |
|---|---|---|---|
| `@ end()` | 10 m | 96 | 72 |
| `@ start()` | 10 m | 72 | 72 |
| `@ start()` | 1 h | 12 | 12 |

Plain `offset 1d` failed that test at the same steps. A panel stands still for a step, and its age grows meanwhile. The lag of the
window that it argued for followed that age, so no one window was seen to slide. It got a fixed window after every jump. My first
fix gave a single time the step of its panel, which cured only `@ end()`. Now the lag is measured from the request's own end. All
24 cases of that test have no miss, no new version and one summary once they have settled.

## A summary of samples

| option | why not |
|---|---|
| a kernel for each form, with parameters sent along | the shards cannot evaluate ahead what depends on another metric's future values |
| two ordinary leaves at 1 s, for value and time | wrong for samples under a second apart |
| the window `instants`, which stores nothing | that is a raw read under another name |
| **a leaf whose value at a step is the samples since the last** | chosen; the others were not built |

That leaf is a new aggregation, `leaf.Samples`, with a step of 30 s. Watermarks, late data, backfill, coverage, lifting and the
read rule needed no change. Its grid always has two steps or more, so that it never gets `instants`. The gateway hands the engine
exactly the range that it selects, because under some uses of `@` the engine would read more. If a leaf does not hold that range,
the samples are fetched as before, so a mistake in our range costs time and not an answer.

A parameter that holds still is still written into the text, since that leaf is far smaller. A gateway changes to samples after two
new values in half an hour.

## What it earns: the promise, and no speed

`tidemark up` with three nodes, on three cores of a shared machine; 2,000 series at 4 s, of which a query selects 200. Medians of
11 requests, one run of each build, in milliseconds.

| query | before | summary | `exact=true` | raw samples read, before and after |
|---|---|---|---|---|
| `g[5m]` | 9.3 | 9.6 | 10.5 | 14,800 and 2,328 |
| `g[45m]` | 52.5 | 50.3 | 52.2 | 134,800 and 2,320 |
| a moving quantile, 30 m at 30 s | 108 | 110 | 111 | 105,002 and 2,362 |
| a moving quantile, instant | 3.9 | 7.4 | 2.9 | 14,801 and 2,217 |
| `predict_linear(g[10m] @ end(), 600)` | 23.5 | 20.4 | 27.1 | 30,000 and 0 |
| `delta(g[1m] anchored)` | 18.6 | 16.0 | 17.8 | 108,000 and 2,408 |

The time goes to the gateway's engine and to JSON. The instant quantile is slower, because the shards used to compute it. One
lifted summary served all six. It took 24 MiB for 65 minutes in two copies, about 7 bytes a sample, where the ordinary ones took
under 0.4 MiB. So such summaries rank low when the budget is full.

## The test's own mistakes

Its first rule for random queries was the one for chosen forms: all summary after two minutes. In 120 boards that blamed over
twenty queries. Those that I read had failed with 422 at first, had a subquery that seldom has a step, or met data that changed
their leaves. So each leaf has its own clock. I first started it at the third miss, and three boards failed. In them a subquery's
grid took two forms in turn, or its step was longer than the request's. Each form is a shape that needs three misses and one slide,
so the clock starts at the sixth. That is weaker than the promise, if a user takes a shape to be a text.

## The sixth miss was a bug

An independent check read that allowance as what it was: a broken promise. With the third miss, seeds 22, 47 and 76 of 120 failed.
The allowance is gone. There were two causes, and the suggested cure (a leaf in a subquery always argues for a range) meets only
the first.

1. A subquery had one step or two in turn, and so argued for `instants` and for a range in turn.
2. A subquery's grid stands still and jumps, even when its request slides evenly. Its lag and span followed the jumps, and while
   it stood still it looked verbatim.

Now `leaf.Course` carries the unrounded bounds of the grid, which slide with the request, and the window follows from them. It also
says whether an `@` with a number holds the leaf still. If none does and the request ends now, the leaf must slide, so the planner
does not wait to see it. The fixed window is then only counted on the gateway, so one request earns it if the times do stay.

`TestALiveQueryMissesThreeTimes` is a model of 14 queries at five steps, each asked every 37 s for 45 minutes.

| | before | after |
|---|---|---|
| cases with over three misses, of 70 | 28 | 0 |
| misses | 304 | 210 |
| summaries added | 119 | 76 |
| the worst: `max_over_time(sum(m offset 1d)[1h:10m])` | 15 misses, 5 summaries | 3 and 1 |

A throwaway model of other habits found a gap that nobody had listed. A panel with a time shift of a day and a step of 10 m never
settled: 27 misses and 9 summaries in 90 minutes. It now has 6 and 3. That model also shows the price: a verbatim query with an
`offset`, first sent while its end is recent, often gets two summaries where it got one.

`BenchmarkReplay` never told the table a leaf's request, so it could not see any of this. Now it does, on both sides of this
table. Seed 1, one run each, so I do not know how much runs differ.

| budget | | hits | summaries built | modelled cores |
|---|---|---|---|---|
| 12 GiB | before | 88.00% | 8,563 | 0.3639 |
| | after | 88.00% | 8,564 | 0.3640 |
| 1 GiB, which is full | before | 77.88% | 8,591 | 0.4249 |
| | without the time-shift fix | 77.62% | 8,435 | 0.4236 |
| | after | 77.49% | 8,517 | 0.4264 |

Of seeds 0 to 1,319, none misses too often. Seed 1231 fails for another reason, as it did before: an info is missing where the step
exceeds a subquery's range. `docs/promql.md` lists that difference, and the judge does not excuse it here.

### Not done

| option | why not |
|---|---|
| a fixed window at once for an `@` in the future | no node had been given a fixed window that ends after now on purpose, and there was no time to prove it safe |
| samples at a parameter's first change | that summary was 60 times larger above, for a change that may never come again |
| hourly runs when the *range* is over 34 days | a split is shared by all ranges of a text, and the default retention is 15 days |
| a sliding window at once for a request that ends in the past | every graph of an incident would get one that it never uses |
