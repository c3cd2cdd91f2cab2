# Known issues of failures that are limits

These were rows of the known issues. None loses data or changes an answer, and no code was changed for them. The manual states each, and its test stays.

| case | why it is a limit |
|---|---|
| No restarted gateway is ready while a shard is down. | The brief has `/-/ready` first pass "once writes and queries work". Scripts wait on that after a start, and with no gateway in service the two look alike. |
| A gateway stays ready while its writes fail. | The brief keeps it ready unless another could do better. [The other choice](bugs/ready-while-writes-fail.md) would stop the queries too. |
| A stop is not held back with no controller. | That is promised, so that machines can be stopped in turn. |
| A new leader that misses most nodes takes no command for 30 s. | No promise covers commands with most nodes down. [The wait](bugs/new-leader-shows-dead-nodes-up.md) protects a newer map from an old log. |
| Resident memory can rise by a tenth. | It is [the collector's room](bugs/k27-soak-grows.md), which has a bound, and no leak. |

## A sender that always lags

A lead said that one such sender may keep the cluster's clock from making up downtime. The clock makes up all of it but that sender's lag (`TestASenderThatAlwaysLagsHoldsTheClockBackByOnlyThatMuch`).
Samples are kept that much longer, as the manual says. It cannot do more: the readings are the same if that sender has the only right clock.
