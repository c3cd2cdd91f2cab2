# Naming a series without remembering it

## The problem

Senders go round robin, so each gateway came to remember every series: 47 bytes each, up to 64 million. The others travelled with their labels at every scrape.
On nine nodes, the estate's ingest took 58 cores and 277 bytes a sample between members, since 1.6 million series a second were defined again ([the run](where-the-time-goes.md)).

Local figures are from four cores of an AMD EPYC with a load average of 60 to 100 on its 32. Equal work varied by a third, and all of it is about twice as slow as on an idle machine.

## The options

The times are of `BenchmarkRivals` on the estate's requests, three runs each. It is in the commit "remotewrite: race keys against routing each source, and against SHA-256", which the next removes.
It times what each way adds to a gateway's work, with the messages out of the cache. The rivals were built no further than that.

| | ns a sample | bytes a sample on top | state | |
|---|---|---|---|---|
| a table on each gateway, before its look-up | 153 to 195 | 0, or 200 once it is full | 47 bytes a series and gateway | what we had |
| routing each source to one of four gateways | 506 to 558, before the look-up and a second request | 35 | 47 bytes a series, and all defined again when a gateway comes or goes | Three times the budget for all traffic |
| the store's own SHA-256 key | 1,719 to 1,942 | 16 | none | Needs built labels, and six cores for the estate |
| **a sum of keyed hashes of the labels** | 407 to 442, which also finds the shard and reads the samples | 4 | 27 bytes a series, on its primary | kept |

A sum does not depend on the order of labels, so neighbours share most of the work, and a node can compute it from its dictionary of pairs. It is also linear, so anyone who knows
the hash can make two series collide. Hence the secret in the map. The cluster's name would not do, since tenants can read it.

## Four bytes, and never the wrong series

With 64 bits and no check, a new series in a shard of 4 million would pass for another once in 5 × 10^12. That is about once in 30 years of the estate's churn, and in three of ten estates'.
96 bits are the whole budget for traffic. So a sample carries 32 bits, and a group of samples carries one sum over the other 64.

| hole | what closes it |
|---|---|
| Two series with one short key swap their samples, and the sum stays | A term depends on the sample's place in its entry |
| Two such series follow each other, and pass for a run of one | The gateway adds a term whenever the whole key changes, so the check fails |
| One sample in 1,000 of a large shard has several candidates | The node tries up to 1,024 readings against the check |
| A new series leaves the sum unknown | Its group goes round again |

A check for each entry was the first plan. A tenth of the estate's requests have a new series, so nearly every round would have sent all its requests twice. A group is of one request, which needs a second round anyway.

## What leaned on the gateway's table

- **News.** A ref could be used only once its pod was announced. A node that learned from its log would let the retry of a dead gateway's write through with no news. So gateways teach a
  series after the news, and a table that comes from the store has news of its own, which makes hints ask that shard.
- **Quotas.** A sender that takes up a loaded series must ask for room. Loads teach nothing, and a recall leaves their series out.
- **Moves.** A ref proved that a define had passed the grid's check. A recall takes only metrics that the shard serves, and a keyed sample that must wait for a move goes again with its labels.

The table stays for OTLP, which must build its labels to have a key, for loads, and for level 2. **So a gateway's memory still grows with OTLP's series.**

## What went wrong

| | how we knew | mended by |
|---|---|---|
| We took a recall for a second's work. It built and hashed each label set, with an allocation for each label, on one core for each shard | At full size it ran at 0.35 million series a second and node. Writes stopped for 13 s when a zone was killed, and were slow for 45 s when it returned | Adding up the hashes of recent pairs, on all cores: 270 to 315 ns of CPU a series, in shards of 430,000. A preferred primary recalls before it leads |
| Each label was hashed, and one of 128 bytes left the quick path | 460 ns a sample in a profile | Hashing only what differs from the last series: 300. One comparison across equal labels: 200 |
| A first load sent all its samples twice, and primaries built each entry anew | Gateways took 3 cores each, from 1.3, and resolving a quarter of the nodes' CPU | Requests with 16 samples a series go with labels at once, and entries with no key go as they are |
| Pruning every two minutes | 3% of a node | Every ten |

Writes still wait for a failover's recall. The other choice was to send labels meanwhile, but a second of those costs as much as the whole recall. Tables on the backups too would take 5 GB more.

## What it gave and costs

With the first version, the estate's ingest fell from 58 cores to 14, and from 277 bytes a sample to 19.6. [The short tick](short-tick.md) was in that build too.

Where the table held every series, keys are dearer. On 1.8 million of Harborline's series, a gateway's frames went from 5.5 to 8.5 bytes a sample, and its CPU from about 670 to 890 ns, with the shorter tick.
A series that is new takes two round trips.
