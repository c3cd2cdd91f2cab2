# Long windows, selecting and drop rules, checked by another reader

Somebody who wrote none of it read the new totals, pools, [indexes and joins](selecting.md) and [drop rules](drop-rules.md), and then tried them on real processes. No answer had a wrong value. Four other things were wrong.

| found | cause | mended by |
|---|---|---|
| A blocked query with over eight classes like `[^-]` ran, even verbatim. So did a long list in backticks. | Two features met. The word that spares most queries a second parse came from the factored expression, which no client sends. And whether an expression is factored depends on its quotes. | The word is never a regular expression, and a blocked query's expressions are always factored. |
| A write of 1,596,000 dropped samples counted 2,292,000. | A piece that turned out too large had counted before it was halved. | A request counts once it fits. |
| A gateway logged that it could not keep a deletion on disk. | Two offers of one receipt shared a temporary file. | Offers are saved one at a time. |
| A narrowed join lacked warnings and an error, as its author knew. | It did not read the series that raise them. | [Only a side that raises nothing is narrowed](bugs/narrowed-join-lacks-notes.md). |

## Long windows and selecting

Nine clusters of four nodes and two gateways ran for two to seven minutes each. They made a checkpoint every 2 s. The program was built to sweep every 10 s, since no series would have retired otherwise.
Each held 270 counters over 30 hours, with resets and stale markers where the load's pieces met, and some lives that began as the window of a day does. Seven queries of 3 to 26 hours were pinned, as instants and some as ranges.

Between checks came late samples (some a series' first or last), deletions of hours of a pod, a killed or paused node, a widening, and at the end a lower retention.
The clusters had the default tenant, or another with a pair, or with a bucket and `--local-retention 4h`. Print statements in one build showed that pools and remembered middles were in use.

| | answers | wrong |
|---|---|---|
| long windows: now, within the last hour, as ranges, and with `exact=true` | over 19,000 | 0 |
| joins and nameless selectors, asked throughout while late samples came | 26,742, of which over 8,900 were narrowed | 0, and none was refused |

Prometheus' engine was the judge. For pairs whose replicas scrape 7 s apart and have outages, and after retention fell, the judge was `exact=true`, which shares the totals.
Four clusters never had their retention lowered, and two were not widened, since the script gave those commands wrongly.

**Not shown.** No fault was aimed between a join's two rounds, and its late samples lay outside its lookback. Catalogs may have been too small for page lists, which were only read. The bucket was a folder. There were no native histograms, no read of two tenants, and no node of 0.5.0.

`factor` and the outlines agreed with Prometheus' matchers on 40,611 random expressions, each tried on about 1,600 values. No invalid expression became valid.

## Drop rules

A rule for an OTLP histogram's `_count`, for one bucket, or for `target_info` dropped only that. A gateway that was paused through `drop remove` stored the next sample or gave 503, also when it reached no other member and when it restarted.

## The subquery's test

[That test](rules-last-rows.md#a-subquery-saw-ahead) let a page begin at any time while its load lasted. The manual allows less: an alert stays pending while its series lack samples.
The strict check failed in one of 24 seeds. That world scrapes every second, so a short window was not the cause. The page was due at 99 s, while its gateway was dead. The samples came at 113 s, and the page at 129 s, about the source's offset later.
So the system was right. The test now lets a page wait only while some scrape is really missing, and 24 seeds pass.
