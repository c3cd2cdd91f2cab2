# Leads that nobody has followed

Models that tested the fixes left these. None has a test yet.

| lead | evidence |
|---|---|
| A run of the tests of internal/read/node/summary failed, and its kept output names no test. | One of five. 36 later runs passed. |
| A gateway's restart under 30,000 rules has become dearer. | 42,000 retries and 91 s of lag, against 4,800 and 38 s at ab904ff9. One run each, on shared cores. |
| One silent gateway delays a healthy sender's alerts on a shared recording rule. | By up to about 55 s. |
| A read of dense replicas cannot be cancelled while it chooses among them. | Read. |
| A lone deletion can get 503, "another deletion came first", if a shard fails over meanwhile. | Seen once in a test. It probably met its own first try. |
| The recorder's scenario `flood-storm` reports violations on a loaded machine. | 6 in one run, none in another, and 28 at a load of nearly 800. Some were queries that missed again after their first hit. |
| Many long deletions at once may take a gateway past its memory. | 48 took one of 512 MiB to 984, before deletions were sent in parts. |
| A roll may still wait for summaries that never answered. | 1 of 3 nodes had restarted after 120 s, once, on a crowded machine. |
| With undone edits across two outages, alerts may change to another edition one evaluation early. | Once, with a firing of 2 s lost. Three more runs did not show it. |
| Retries for many stuck shards may hold up writes to a sound one for longer than 7.5 s. | Up to 9 s with 32 such shards, in one run. None failed. |
| If a collector's gateway is killed twice, for 44 s each and 25 s apart, pending alerts may page falsely during the second silence. | In 2 of 3 runs, with and without the fixes for holes and second silences. The first one's holes may pass for the series' interval. |
| Alerts that read another group's recorded series may page falsely under faults. | Most of 34 mismatches among 12,300 firings. It may be the checker's timing. |
| While 0.4.0 and this release run together, faults may cost pages and recorded samples. | 44 and 32 pages and 4 rules, in two random runs. Whether 0.4.0 alone does the same was not checked. |
| One push of many extra series on a steady target may pass its quota. | Once, 160 under a quota of 110. |
| An import may revive deleted samples if Prometheus has blocks under two hours, none of late samples, and its last was rewritten by `clean_tombstones`. | Read. |
