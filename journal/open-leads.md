# Leads that nobody has followed

Models that tested the fixes left these. None has a test yet.

| lead | evidence |
|---|---|
| A pair's classic histogram can mix or lack buckets if its layout changes during a replica's fault. | A checker flagged 126 of 1,200 histories, and 153 at fdae1c5c. They were not compared with the known issues. |
| Two versions of an OTLP library can show together, mostly for gauges. | The same checker flagged 123 cases, and 253 at fdae1c5c. |
| At feature level 1, a pair's answers depend on which release's node serves them. | Up to 86 points differed. |
| One sender that always lags may keep the cluster's clock from making up downtime. | Read, at `SendersLag`. |
| A run of the tests of internal/read/node/summary failed, and its kept output names no test. | One of five. 36 later runs passed. |
| `plan pin` can refuse a sum whose huge values cancel. | Seen on two new clusters, and not on eight upgraded ones. |
