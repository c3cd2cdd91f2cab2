# Leads that nobody has followed

Models that tested the fixes left these. None has a test yet.

| lead | evidence |
|---|---|
| At feature level 1, a pair's answers depend on which release's node serves them. | Up to 86 points differed. |
| A run of the tests of internal/read/node/summary failed, and its kept output names no test. | One of five. 36 later runs passed. |
| The store and the function can choose differently for a histogram that a replica shares with a sender that has no name, if its buckets come and go. | One of 20 seeds of the store's model with such buckets added, also with no handovers and no following of `+Inf`. |
