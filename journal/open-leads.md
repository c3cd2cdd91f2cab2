# Leads that nobody has followed

Models that tested the fixes left these. None has a test yet.

| lead | evidence |
|---|---|
| A deletion may give 503 to writes of other series, which the manual rules out. | [8 of 5,300 writes](keys-checked.md), on overloaded nodes. |
| A run of the tests of internal/read/node/summary failed, and its kept output names no test. | One of five. 36 later runs passed. |
| A gateway's restart under 30,000 rules has become dearer. | 42,000 retries and 91 s of lag, against 4,800 and 38 s at ab904ff9. One run each, on shared cores. |
| One silent gateway delays a healthy sender's alerts on a shared recording rule. | By up to about 55 s. |
| A read of dense replicas cannot be cancelled while it chooses among them. | Read. |
| A lone deletion can get 503, "another deletion came first", if a shard fails over meanwhile. | Seen once in a test. It probably met its own first try. |
| The recorder's scenario `flood-storm` reports violations on a loaded machine. | 6 in one run, none in another, and 28 at a load of nearly 800. Some were queries that missed again after their first hit. |
| A roll may still wait for summaries that never answered. | 1 of 3 nodes had restarted after 120 s, once, on a crowded machine. |
| Retries for many stuck shards may hold up writes to a sound one for longer than 7.5 s. | Up to 9 s with 32 such shards, in one run. None failed. |
| One push of many extra series on a steady target may pass its quota. | Once, 160 under a quota of 110. |
| At level 2, a rule may record a value from before its sender's backlog, after a second outage. | [2 of 28 runs in one batch](bugs/turn-passes-unsent.md#still-open), on saturated cores. |
| While 0.5.0 and its successor run together, a later text may evaluate a few seconds before its edit, even though the group had an owner. | 1 of 17 runs, just after an outage. Which release evaluated it is not known. |

A shard that stayed in two zones [has been explained and mended](rejoining.md#a-shard-that-stayed-in-two-zones). Four leads about rules have been followed:

| lead | outcome |
|---|---|
| A firing was lost to undone edits. | [Each edit now has a time](edits-have-times.md), and the simulation undoes edits under faults. |
| False pages from another group's recorded series. | [Real, and fixed](bugs/alert-sees-ahead-of-its-source.md). |
| False pages when a collector's gateway is killed twice. | [One cause is fixed](bugs/second-kill-is-no-silence.md). The suspected one did not show. |
| Pages and samples were lost while 0.4.0 and 0.5.0 were mixed. | That pair was not tried. With 0.5.0 and its successor, [pages were lost, by two faults that both had](bugs/turn-passes-unsent.md). |
| A query near one node's limit of memory still gets 422 or not by how its calls are spread. | [21 of 72 in one run](one-budget.md#the-wide-queries-that-got-422), on three overloaded nodes. Hedges are the suspect. |
