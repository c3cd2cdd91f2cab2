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

## What stays open

- A recording rule that an alert reads cannot wait for ever, so it still dips after 5 minutes. The alert would have to evaluate that rule's expression itself.
- An outage of some shards took up to 8.5 s to notice. Three of nine rules went on meanwhile, and dipped to 32. With `query_offset: 10s` none did.
- With that offset the slow sender was never seen late, and all nine dipped to 47 after the outage. The extra wait for all would delay chained alerts after every outage.
- The check of each series reads them all, and its cost at full load is not measured. It runs only in or after an outage, when most series are recent.
