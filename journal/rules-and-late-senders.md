# When a rule's result is final

## The problem

After an outage, a rule waited only while most series of a selector were silent. A minority of held-up senders left a dip in a recorded series for good.
Alerting rules stopped waiting after 5 minutes and never looked back, so a firing within the backlog was never sent.

## The invariant

No result is final while a series that was live before the outage is silent, has no stale marker, and may still get its backlog.

| option | |
|---|---|
| all rules wait for every series | Not built. One dead sender would blind all alerts on its metrics. |
| record at once, and correct later | Not built. The first value of a time stays, so each correction would be a deletion. |
| count the silent series | Not built for single series: under churn new ones hide them. It stays as the first check, since it is cheap. |
| **recording rules wait; alerting rules go on, and evaluate those times again** | A notification can be sent late, and a sample cannot be taken back. |

A slow sender adds samples to the past, and an ended series does not. So a rule counts a stretch twice, and stops waiting if nothing has come.
On the test's clock, a dead sender did not delay a direct alert. It delayed a chained one by 5 minutes in the outage, and by under 4.5 after it.

## On real processes

Five nodes, of which two were killed, with 9 groups at 2 s and a real Alertmanager. Each figure is from one run.

| | before | first version | last version |
|---|---|---|---|
| 35 s down, and a fifth of the series catch up at twice their rate: rules that dip after the outage | 9 of 9 | at least 6 | 0 |
| their lowest `sum(rate(c[20s]))`, of 50 | 42 | 46 | 50 |
| 345 s down: brief alerts near its end that were sent | 4 of 9 | 9 of 9 | 9 of 9 |

The first version passed every simulated test. It took a sender within half a window of the present for caught up. A sender that was seen late now gets twice that stretch more.

## A recording rule that an alert reads

At first such a rule stopped waiting after 5 minutes, so that a dead sender would not blind the alert. Any rule stopped after 2 hours. Both left a dip for good, and both exceptions are gone.

| option | |
|---|---|
| store provisional results under another name | Not built. They would need writes in a write outage, and a deletion later. |
| run the alert in a second engine, over stored and provisional samples | Not built. It would pull the alert's raw series to the gateway, past admission. |
| inline the expression at once | Not built. Each short outage would fire the chained alerts on missing series. |
| **after 5 minutes, inline the expression in the alert's query** | It stays one ordinary query. The alert evaluates those times again once the rule has. |

The rewrite reads the stored series up to the rule's last result, and the expression after it. It has to keep the selector's matchers, the labels that `absent` infers,
the rule's `query_offset`, and the number of samples in a window. A test compares 26 expressions with Prometheus' engine over the recorded series.
A subquery evaluates its whole window, so a window of over a day stays at the last result.

An alert also goes ahead of a rule whose queries or writes the outage refuses. After the outage it does so only for a rule that waits for senders.
Otherwise each alert would repeat its rules' work for the whole backlog, just when the cluster is busiest.

## A sender that is only a little behind

Giving every rule the extra wait failed two existing tests: it delayed making up, and a missed firing, by up to 2 minutes.
Senders go in order, so the oldest of the series' latest samples says how far all have come. For those 2 minutes a rule now evaluates up to that time, and so trails by about a scrape interval.

## The first seconds

A rule that runs as a shard fails cannot know of it, so only a delay of every evaluation removes this dip. That is `query_offset`.
But a gateway knows after about 3 s that writes are stuck, and the outage counted only 5 s later. Recording rules now pause in between.

## The second run on real processes

Five nodes, of which two were killed, with 18 groups at 2 s and a real Alertmanager. The old and the new program ran side by side.
A query that needs a shard without a majority is refused. So the first and last rows use `--spread 1`, and count the groups whose shards were up.

| | runs | before | after |
|---|---|---|---|
| 380 s down, with a fifth of the series held up: lowest `sum(rate(c[20s]))`, of 50 | 1 | 40.0 in 7 of 7 | 50.0 in 5, and 49.6 in 2 |
| a chained alert on the other series was sent during that outage | 1 | 7 of 7 | 7 of 7 |
| a chained alert that needs the backlog was sent after it | 1 | 0 of 7 | 7 of 7 |
| 35 s down, `query_offset: 10s`, senders at twice their rate: rules that dip | 3 | 27 of 27, to 44.3 | 0 of 27 |
| 20 s down, no offset: rules that dip | 3 | 19 of 19, to 40.7 | 15 of 21, to 44.8 |

No run had a gap or a false resolution. The 49.6 is probably from the first seconds; its time was not recorded.
The first attempt showed dips in both programs, because a fault in its senders kept some of them from ever catching up.

## What no wait can mend

A series has its last sample at 12:00, and no stale marker. No shard has failed. Its gateway either answers and has had no request, or has been silent since.

| history | the right result for 12:01 |
|---|---|
| Its sender has died, or was an OTLP process that exited. | without it, and soon, since dashboards and alerts read the recorded series |
| Its sender brings those samples an hour later. | with it |

Until that hour is over, every member has received the same bytes in both. So any bounded wait records a dip in the second, and an unbounded one stops the rule for good in the first.
A silent gateway gets a minute, in which a sender that has another gateway has moved on.

Only taking the result back would serve both, and each time has exactly one. It would take a deletion for each rule and all that read it. A deletion refuses the writes that it overtakes, and cancels a widening, so it stays the operator's decision.
An alert needs nothing taken back, so [its firing is sent when the samples come](bugs/long-silence-loses-firing.md).

## What stays open

- A sender's own lag. The first seconds, slow senders and silent gateways [were mended later](bugs/j17-dips-from-held-senders.md).
- An inlined query takes the exact path, and its cost at full load is not measured.
- The check of each series reads them all, and its cost at full load is not measured. It runs only in or after an outage, when most series are recent.
