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
