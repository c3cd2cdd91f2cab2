# The highest query rate

## Measuring it in five minutes

A fresh run for each rate would take a load and a warm-up each time. So the ramp changes the running schedule: the viewers who are there stay, and others
join or leave. Layering a second schedule would have been simpler, but its dashboards would have a popularity of their own, unlike those of `--queries`.

Six steps must cover systems that differ by 25 times, so the rate grows fourfold while the p99 is under 100 ms, and is bisected after a failure. What still waits a second after a step is cancelled.
A step settles for 30 s, and summaries need three misses. So nearly half of its queries take the exact path while warm-up runs, and **the result is the rate that a system can
absorb from cold**, not the most that it can sustain.

## What it showed

`--scale 0.02`, seed 5, three nodes and a gateway on four cores of a heavily shared machine, one run each. No checked answer differed.

| queries a minute | p99 in ms and cores, before this work | at 6dcae77 |
|---|---|---|
| 32,000 | 343, 3.0 | 53, 1.8 |
| 45,255 | 299, 2.4 | 222, 2.9; writes fell behind |
| 53,817 | 841, 3.0 | |
| 64,000 | 1% refused, 3.4 | 3,523, 3.4; writes fell behind |

**These do not show a gain.** The second run reached 32,000 from 16,000 and the first from 8,000. Its last two steps shared their cores with my tests, and a disk
that stalled all tasks 45% of the time. The limit in both was the nodes' CPU: the gateway took about a fifth of the cores, and its profile was flat. A node's went to warm-up (23%),
exact reads (20%), upkeep (14%) and summary reads (12%). The largest single cost was quadratic: backfill scanned a whole series for each pane (4504fe9).

Later, at 6912ed1, with nothing else of mine on the cores and a quieter disk, 64,000 held at a p99 of 80 ms on 2.7 cores. I did not repeat the old build
under those conditions, and others' work on the nodes had landed meanwhile. VictoriaMetrics held 1,682 and not 2,000 in the same run, so the ratio there is at least 32.
At 128,000, straight after a failed step at 256,000, writes were still over 10 s behind. I did not find out whether queries had starved them or the backlog was the last step's.

## The storm gate and honest traffic

No real run reached a rate at which the gateway shed anything. So I played the schedule through the gate alone, with a summary ten seconds after each third miss. At 400,000
queries a minute ordinary misses are 850 a second or more, so a storm is on all day.

| of about 200,000 queries in 30 s | taken for the storm, before | after | panels kept out of the caches, before | after |
|---|---|---|---|---|
| from cold | 63,546 | 21,297 | 52,930 | 51,375 |
| the second half minute | 10,541 | 1,049 | 22,868 | 14,564 |
| the third | 5,076 | 21 | 15,213 | 2 |
| the eighth | 334 | 0 | 13,662 | 0 |

Shapes and dashboards shared one table of 4,096 rates, so any first load made some shape look hot. They now have 16,384 each, and a shape is rare up to 25 a second, where it was 10.
A dashboard's text with a rare shape is cached at first sight, up to 1,000 a second. I made these changes together. At 120,000 a minute, nothing is taken for a storm after the first half minute.
A cold start at 400,000 is 5,000 misses a second, and is a storm by any test. I did not repeat the storm benchmark afterwards.
