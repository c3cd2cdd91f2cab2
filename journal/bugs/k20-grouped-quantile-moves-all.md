# `quantile by (node)` over small groups moves every value (open)

**Found by** the model that listed the known bugs from the journal.

**How it shows.** Over a million series the gateway fetches a gigabyte or more, and the query can time out. Its answer is never wrong.

**Cause.** A group's series lie on many shards, a few on each. An exact quantile needs them together, and bands save nothing for groups that small.

**Measured** on real processes: one node with `--memory 3GiB`, a gateway and a controller, all on three cores of a shared machine. There were a million series in 25,000 groups, and the range was an hour at 15 s. One run each.

| query | gateway's `--memory` | result | gateway's peak |
|---|---|---|---|
| `quantile by (rack) (0.9, g)` | 2 GiB | 200 in 37 s, and 35 s without `exact` | 596 MiB |
| `max` of that | 2 GiB | 200 in 39 s | 381 MiB |
| `max` of that, with a node of 6 GiB | 512 MiB | 200 in 57 s | 242 MiB |
| the first, with a node of 6 GiB | 512 MiB | 422, since the answer's own 6 million points pass a query's limit | 242 MiB |

The node of 3 GiB peaked at 2.4 GiB. So the values that move pass no memory limit, since the range is sliced. The time grows with them, and at that pace about three times as many would reach the 2 minutes.

**Why it is open.** Only moving less would help, which takes an exchange of values between nodes, by group. That is a new protocol, and was not tried. To lift the timeout for a query that makes progress
was put aside, since it is what ends a runaway one.

**Tests.** `TestKnownAQuantileOfSmallGroupsMovesEveryValue`, on 2,000 series, and `TestAQuantileOfSmallGroupsKeepsToItsMemory`, which needed no change to pass.
