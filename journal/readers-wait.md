# Readers wait for their sources

## The problem

Groups that record run 15 s behind. To keep that from their readers, the ruler rebuilt what an alert would have seen live, selector by selector. It moved some selectors, cut others short, hid samples from subqueries,
inlined recording rules and pinned what it could not inline. Testers found cases that each device missed, for the third time. With no fault, [an alert on a series recorded every 5 minutes](bugs/slow-recording-resolves-alerts.md) could never fire.

The simulation had missed them, because its few rule files were written by hand. It now generates them: six groups that read each other, with intervals from 5 s to 10 minutes, default and written offsets, any phase,
windows and subqueries, a metric that a sender writes too, and edits of the offset. Prometheus' own rules judge it, over all samples and with no fault. Each run lasts 22 minutes.

| runs | pages | before: false, missed, false all-clears | after |
|---|---|---|---|
| 100 with no fault | about 11,560 | 391, 146, 155 | 0, 0, 0 |
| 100 with kills, pauses, cuts, outages and full disks of up to 45 s | about 11,560 | 1,292, 111, 167 | 0, 0, 0 |
| 40 with outages of up to 270 s, and one slow sender | about 4,900 | 690, 24, 109 | 0, 0, 0 |

A firing may be off by 15 s in these counts. The first two rows had one sender, and windows of 5 and 10 s over its scrapes of 5 s. In the third such windows paged falsely in 3 of 24 runs, mostly in the seconds before an outage is known.
They would with any lag of a sender, so the generator now leaves 15 s for one.

## The rule

A rule's result for a time depends only on the stored samples, and not on when it is evaluated.

| option | |
|---|---|
| no default offset | Not built. [Recorded rates are low](repair.md) without it. |
| give each reader of a default group that offset too | Not built. One group's edit would move the clock of others, through any chain, and each such move skips or repeats 15 s of their alerts. A reader of a slow group would always be late. |
| **a reader keeps its times, and waits until its sources have stored the samples up to its query's time** | No format changes, and no group's times. Its firings have Prometheus' own times, to the millisecond. It waits only when a result is due. |

Readers had 2 s of slack, so that groups on time never waited for each other. That slack [paged falsely](bugs/stalled-recording-pages-falsely.md) when the source was held up. It is left only where rules of different groups read each other in a loop, [at short intervals](bugs/loop-slack-resolves-alerts.md).

**A wrong guess.** A new group's first result came 15 s after its load, which seemed harmless. But `rules list` showed nothing for that long, and a tester's script that counts from the first page could no longer run.
The alerts of a new group now begin that much earlier, as those of a recording group do.

## Written offsets

In Prometheus, a reader never sees the last minute of a group with `query_offset: 1m`.

| option | |
|---|---|
| wait for that group too | Not built. An alert that joins a sender's metric with a series that runs an hour behind would page an hour late. |
| end the selectors early | This was the old way. It cannot tell a sender's series from a rule's, or two rules' from each other. It is [the last resort](bugs/large-view-is-approximated.md) now. |
| **hide the samples by a view, which knows them by their times** | Exact. It takes one query for each time, and the raw samples of that one metric. A rule that is on time needs none. |

A recording rule that reads such a group first stores [what is due when it runs](bugs/hidden-source-gets-no-repair.md). A recorded sample must end as the query's answer, so the repair then replaces it.
An alert with a window over that rule can therefore differ from Prometheus', and the generator makes no such rule.

## Results that cannot be stored

The first version kept inlining for outages, and refused it where a part would be frozen. Of 60 runs with faults, 9 still had wrong pages, and 6 of those came from inlining: a subquery has other times than the rule, and cannot hide what an offset would.
Alerts with long windows or with a rule that reads itself were also blind for the whole outage.

So an alert now evaluates those rules at their own times, and a view adds the results to the stored samples. [That was rejected once](rules-and-late-senders.md#a-recording-rule-that-an-alert-reads), since a view pulled all of an alert's raw series to the gateway. It now pulls only the recorded ones.
Each alert keeps its own results. One copy for a gateway would save queries, but a query that hangs would then hold up other alerts.

## Incomplete samples

An alert with no `for` fired at once on samples that were known to be missing, which caused two more of those nine runs. It is now pending like any other, until its series have their samples or are given up.
One run in 40 with long outages paged on a sample that was 32 s old, in the last minute of a backlog. A series now lacks samples once its next scrape is overdue.

Recorded series were checked for missing samples like a sender's, and a slow one always seemed to lack some. That kept alerts across a lull. Only senders' series are checked now.

## On real processes

kube-prometheus' 239 rules ran for 24 minutes here and in a real Prometheus, which also sent the samples. Each had a real Alertmanager. The sender's gateway was killed for 25 s, and later two of three nodes were paused for 90 s.
All 40 alerts got the same 74 notifications, in the same order. The groups' times differ, so these came from 61 s earlier to 148 s later, with a median of 1 s earlier. That is one run.

## What it costs

- An alert that reads a default group pages up to 15 s later as a whole, also for what it reads of senders. Each group of a chain can add about a second, until the news of its result comes.
- A group whose rules wait for different times saves its state more than once in an interval. That was not measured.
- In a fault, an alert with no `for` can be late: by up to 70 s after a restart, and by up to 5 minutes in an outage, if its own series are silent.
- While a backlog gains ground, the alerts that read its recording rule wait, also for other senders' series. They waited for 5 minutes at most.
- A firing that a late sender hid from a recorded series is sent only after the repair.
- A lull of under 15 s may get no all-clear, if it is found together with the next firing.
- Without its tests, `internal/rules` grew from 16,785 lines to 17,657: 779 went, and 1,651 came. The rewriting of queries is gone, but the views, the search for loops and the checks for late senders are new.
