# Exact answers over 30 days

## The problem

Objectives are written as `sum(increase(requests_total[30d]))`. Other systems answer with recording rules or coarser samples, and both change the answer. We went series by series, and opened
every tile's header again for each sibling. With pods that live two days, a month has 16 series for each live one. A summary spared those in the middle their samples, but still visited each.

The goal is for a store of a million live series, of which the query selects 200,000, and so 3.4 million over the month: 2.5 CPU seconds at first, and 0.3 when repeated.
The floors are 0.35 s, at 0.1 µs a series, and 0.03 s, at 1 µs for each strip at an edge.

## What we built, and what each part gains

`BenchmarkMonth` has a fiftieth of that: 4,004 live series and 64,064 in all, with a sample a minute. Figures are ms on one core of a busy AMD EPYC. Equal work varied by up to two times between processes.

| `increase(x[30d])` | exact path | from a summary | the summary's MB | its warm-up |
|---|---|---|---|---|
| before | 498, 505, 511 | 53, 53, 55 | 7.7 | 635 to 678 |
| all but the kept edge | 19, 20, 32 | 1.5, 2.7, 3.3 | 3.5 | 58 to 94 |
| that, with no rows in files | 38, 51 | 1.9, 2.6 | 3.5 | 87, 128 |
| that, with no pools | 32 | 7.4 | 7.8 | 173 |

`max_over_time` went from 490 ms to 25 to 49, and takes 150 with no rows. The two caches were compared within one process, as medians of 31 reads of a summary:

| | nothing kept | the middle | and the edge | bytes a series for both |
|---|---|---|---|---|
| 6 h, 29,500 series at 30 s | 14.5 | (not used) | 7.3 | 62 |
| 1 d, 39,000 series at 30 s | 30.2 | 14.7 | 9.3 | 48 |
| 30 d, as above | 4.9 | 2.6 | 1.7 | 3 |

The read that fills them costs up to three times one with nothing kept, and comes once after each checkpoint.

**Rows of totals.** A file has one for each strip or record of 12 hours or more. Checkpoints and young merges write none, so they cost nothing more. The writer makes a row by reading a copy of the
finished strip with the reader's own code, so merges, deletions and restores needed no change. A row repeats its strip's keys, at 10 bytes a series: a stub has no other copy, and a local file is spared the
directory and the timeline. Rows were 2.3% of the files of `--workload slo`. Fingerprints of four bytes would be smaller, and would give a wrong answer about once in 300 million look-ups of an absent sibling.

**The middle.** We first meant the summary to keep it, and to follow late samples and deletions through its news. It is simpler in the store, as the totals of all *files* after a cut. Files never change,
so the cache is valid exactly while the shard has the same list of them.

**Pools.** A retired series wholly inside the window rests in 46 bytes in place of 130, and its group has one sum. Forgetting such series altogether would take a third of that again (estimate). But one that
comes back must leave its pool, and nothing may be subtracted, so each return would select its group's series from the store under the summary's lock.

## On a cluster

`--workload slo --scale 0.01` on three nodes: 22,600 live counters, and 361,000 over the month. CPU ms of all members for one query, with 0.5.0 and this build taking turns on the same folders. That was before the edge was kept.

| | 0.5.0 | now | now, scaled to the goal |
|---|---|---|---|
| all counters by team, exact | 586, 1,062, 1,118 | 213, 251, 267 | 2.0 to 2.5 s |
| that, from a summary | 293, 312, 315 | 22, 24, 28 | 0.20 to 0.25 s |
| one service, exact | 59, 63, 69 | 7.0, 8.6, 9.9 | |
| that, from a summary | 8.4, 8.8, 10.0 | 2.1, 2.9, 4.1 | |

The sums agreed to 15 digits, and 0.5.0 read the files that had rows. We did not run a million live series. A query that selected all of them would cost five times the last column.

## Wrong guesses

- **Sixteen resets are enough for a row.** One pod in 32 keeps crashing, and decoding those took a quarter of the query. Whole numbers add up exactly in any order, so their resets are now summed.
  A crashing pod's fractional counter is still decoded.
- **Totals help every window of hours.** At six hours a strip has a few tiles, and totals made the exact path a fifth slower, and a summary no faster. Over half of the time was the tile at the window's start.
  So such windows use totals only with the kept edge, and only wide reads keep that: one service's rule would gain some 50 µs for 50 bytes a series.

## What stands between this and the floor

A first load costs 0.3 to 0.7 µs a series, and a repeat about 3 µs a strip. Before resets were summed, the first load's profile had 15% in reading the catalog, 8% in searching files, 5% in putting siblings together again, and
5% each in rows and in extrapolating. The rest was tiles, and adding up the result. Catalog pages that list strips in place of series would remove the first three. Nothing is done on 16 lanes at once yet.

Not helped: quantiles, `predict_linear` and subqueries; ranges of over 32 steps; series with late samples until compaction merges them; and the retired series of pairs, which seldom rest.
