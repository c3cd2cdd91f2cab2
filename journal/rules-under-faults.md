# Rules under faults: an independent check, and what counts as an outage

## Method

A tester who had not written the rules ran 3 controllers, 3 gateways and 3 or 5 nodes as processes on two cores, and cut links with nftables.
A sender wrote 450 series each second, in order, and retried as remote write does. 18 groups ran every 2 s. A real Alertmanager reported to a webhook.

| promise | check on the record |
|---|---|
| one result for each interval | Recorded times are exactly 2 s apart, and `(n or vector(0)) + 1` counts 1, 2, 3. |
| chained rules read the same evaluation | `b = a`, with `a = vector(time())`, equals its timestamp. |
| no false resolution | Alerts on a steady `rate`, direct and chained, are notified once and never resolved. |
| no missed alert | An alert that fires every 30 s is compared with a model of `for` and `keep_firing_for`. |
| `for` and `activeAt` go on | Every gateway's `/api/v1/rules` is read each second. |
| takeover within two intervals, also with no controller | The age of the oldest evaluation in those replies. |

## Results after the fixes

| faults | recorded samples | gaps, doubles, false resolutions, changes of `activeAt` | firings | not sent |
|---|---|---|---|---|
| 22 of single members and links, old and empty folders, and no controller | 7,729 | 0 | 126 | 0 |
| 11 of whole roles, or of everything | 9,561 | 0 | 153 | 3 |
| 7 on five nodes, most of which take only some shards down | 6,245 | 0 | 99 | 0 |

- After a gateway's kill, pause or stop, the oldest evaluation was at most 3.5 s old. It was 5.0 s if the gateway was cut from the nodes alone, and up to 6.3 s if a node failed over.
- The three firings fell in a pause of everything, and Alertmanager showed those alerts as firing. By their times, each had fired again when it was made up, and only the latest firing of a label set is sent.
- Alertmanager merges a late firing with one that it still holds. The first checker counted each of those as missed. It now asks that the firing was sent, and that Alertmanager then showed it.
  A second reader found that fair, but the new checker also accepts a firing if only the next one was sent. In a repeat of the third row, 18 of 99 passed that way. In one of the second, 53 of 153 had no sending of their own, and it reported 2 firings.
  So "not sent" counts only the firings for which no later one stood in. Also, the checker prints the lowest rate of one group and asserts none, which hid dips.
- One run is void: the test's shell sent SIGHUP to the paused members.
- A sender that waited 2 s for a paused gateway made `rate(c[20s])` dip from 50 to 44. That is no outage, and only `query_offset` covers it.

Beside a real Prometheus, on 48 series, 21 alerts and 19 filters, Tidemark resolves removed alerts at once, and leaves no hole where two rules share a series or an alert.
It drops an empty templated label from `ALERTS`, and takes a rule's label `prometheus_replica` for a pair's. Otherwise only the texts of errors differ.
A backfill equalled live evaluation for 22 expressions, and a backtest for 23 firings.

Folders of 0.3.0 were opened six times, with about 14 kills of each member during its first start: after a kill, after a stop, with members behind,
with members left on 0.3.0, and member by member. None of 82,000 to 103,000 acknowledged samples a run was lost.

## What counts as an outage

The worst find needed five nodes. Only the shard of the registers beat, so killing the two nodes that lacked it was no outage.
But the sender got 503 and held back all its samples. Alerts resolved in 6 of 9 groups, and recorded series kept a gap of 18 s. With three nodes every shard fails together, which had hidden it.

| how to notice it | |
|---|---|
| read the map | Not built. The map is stale with no controller, and says nothing of cut links. |
| write to every shard each second | Not built. An idle cluster would log 1,024 entries a second. |
| count refused writes | Not built. Senders back off, so the outage would seem to end between their tries. |
| **probe the shards that have held up a write, until they take an empty entry** | It costs nothing without a fault. Gateways pass the result on in their greetings. |

Holding all rules for the whole outage would blind those whose samples still come. So each rule waits only while most series of one of its selectors are silent.
"Any series" would always be true under churn. The price was a dip where only a few senders are held up: see [when a result is final](rules-and-late-senders.md).

The fixed wait of at most 2 minutes after an outage was too short as well. After 20 minutes down, a sender at three times its usual rate needs 10 more, and alerts resolved after 5.
The first fix waited for twice the outage on any silence. An existing test failed, rightly: a series that had ended with the outage held its rule up.
So a rule now waits beyond half the outage only if its backlog has begun to come.
