# Splitting queries, and what evaluates the top

All timings are from a 32-core machine shared with eight other builds (load average about 15), one run each.

## The problem

Only leaves get summaries, and promise 5 covers any repeated query. So the splitter's job is to leave almost nothing outside a
leaf, and still give Prometheus' answers, errors and annotations, with their positions.

## Decisions

**Split the engine's own preprocessed tree.** `promql.PreprocessExpr` decides what is step-invariant, and that decides what `@`
means. We call it first and follow its wrappers, so a leaf's grid is derived the way the engine derives its evaluators'. Reading
the engine turned up four places where the obvious rule is wrong:

- `predict_linear` predicts from the evaluation time, not the window's end. Shifting the grid for an `offset` changes the answer,
  so the offset is added to the parameter.
- `timestamp(x @ t offset d)` ignores the offset.
- An aggregation's parameter is not preprocessed, so an `@` in it acts as an offset.
- An `@` inside a shifted subquery is rebased only if the subquery's first step differs from its parent's.

We mirror the first two and leave the last two to the engine, over raw samples.

**Stand-ins, not a fake storage.** Each leaf becomes a `VectorSelector` with the position of what it replaces and its `Series`
already filled in. The tree goes into the statement of a query made from the text `0`. There is no second parse, and annotations
point into the user's text. The engine looks back over gaps, so each run of points ends with a stale marker. A 1 ms lookback would
be simpler, but it would also apply to raw selectors in the same query.

**Arithmetic stays above an unaggregated leaf, and filters go below.** `x * 8` and `x / 1024` then share one summary, while
`up == 0` over a fleet returns nothing instead of everything. This was reasoned, not measured.

**A leaf with no fixed name stops at the first operation that drops names.** Prometheus fails when two such series meet, even if a
later filter or sum would hide it. `absent_over_time` uses `last_over_time` and not `present_over_time` for the same reason.

## Columns against the engine

Of the corpus's 2,408 queries, 1,388 are one leaf and need no evaluator. `read/column` takes 996 more, a series at a time, and
declines histograms, anything unknown and anything that might be an error. The remaining 24 (`label_join`, `label_replace`, `absent`,
`count_values`, a scalar result) run in the engine. Both evaluators are in the product, since the engine is the fallback.

`BenchmarkPanel` with `-cpu 4`: one hour at 15 s from warm summaries, no cache, 32 shards, sockets and nodes included.

| panel | engine on top | columns on top | last two steps only |
|---|---|---|---|
| ratio of two sums, 20 groups | 3.3 ms | 2.5 ms | 1.0 ms |
| `histogram_quantile`, 240 buckets | 20.4 ms | 10.8 ms | 2.4 ms |
| sum over a join, 400 by 200 series | 42.2 ms | 10.2 ms | 2.8 ms |

After that, evaluation above the leaves is 8% of the CPU of the quantile's first load, 3% of its two steps and 13% of the join's
first load. I expected it to stay the largest cost and planned our own bucket interpolation. It is not worth it:
`promql.BucketQuantile` is 4%. The rest is folding, encoding and merging partial tables.

## What the tests found

- The corpus, run from summaries against the engine, found one bug. With the same leaf twice in a query, the "might not be a
  counter" info had the wrong position. The engine keeps the last of equal annotations, so leaves' notes are now merged in text order.
- The random test of columns failed on the monotonicity info: "over 6 samples" against Prometheus' "over 3080192 samples". The
  engine merges that annotation with itself at each later step. We keep the true count, and tests mask the number.
- Prometheus' suite is written for delayed name removal and start timestamps, which are not defaults. A skip list would rot, so each
  of its 23,312 queries runs in three engines: ours, the default one and the suite's. Ours must equal the default one. The suite's own
  expectation is waived, by a logged reason, for 662 queries that need those features, 433 whose result has a reset hint that
  the TSDB derives from its chunks, and 110 that expect a warning derived only when the engine skips buckets. For those 110 the warning
  is a real difference. Matching it would cost `histogram_count(sum(x))` its summary.
