# Bulk replies

## The problem

At full load on 400 nodes, two giant ad hoc queries stalled ordinary panels for over 10 s, failed about 20 with "the node does not
reply", and slowed writes to 3.6 s. One gateway went from 3 to 10.5 GB. The queries were an exact `quantile by (job)` over 1.4M
series and 241 steps (422 after 26 s) and a join with build info over 500,000 series (timed out at 30 s).

A reply was one frame, so a probe behind it waited for all of it, and a probe fails after 3 s. Nothing bounded what all nodes sent
at once. The size of a query's replies was known only once they had arrived.

All figures below are from four cores of a shared machine, one or two runs each. None is from the real network.

## Pulling replies

I reproduced it with a loopback proxy that has one queue for all connections, as a tunnel has (`rpc/intake_test.go`).

| | one frame a reply | offered and pulled |
|---|---|---|
| 24 replies of 32 MiB at 2 Gbit/s: slowest small call | 2,282 and 2,773 ms | 18 and 24 ms |
| the same: time until all have come | 3.8 and 3.4 s | 3.3 and 3.3 s |
| 12 replies of 8 MiB: deepest queue | 98 MB | 4.1 MB |

A node keeps a reply over 256 KiB and sends its size. The gateway pulls pieces, 16 at a time from all nodes and 4 from one, and the
smallest reply first, so that a wide panel passes a giant. Pieces are read into one buffer of the right size; before, a reply was
copied whole into the sender's queue, and grew through buffers of 4 and 32 MiB at the receiver. Pieces that do not come within half a
second stop counting, or four frozen nodes would stop all large replies.

I built no second connection for bulk. It would free a probe from its own node's reply, but not from the link's queue, which write
acknowledgements share although they already have their own connection. Interleaved chunks without a bound have the same flaw.

The price is a round trip for each reply over 256 KiB, and at most 1 MiB a round trip from one node, or 4 MiB in all. That is 2 GB/s at
2 ms, but 80 MB/s at 50 ms. A reply that waits on its node is not charged to that node's query memory.

Smallest first later starved the largest replies on a full link. See [the scheduler](scheduler.md#the-link-was-a-queue-that-nobody-counted).

## Refusing early

A round charges its query for the offers. Nodes finish at different times, so the first replies would still move before the sum
went over. Refusing on an extrapolation could refuse a skewed query that fits. So the extrapolation only makes the replies wait for
the other sizes, and the true sum decides. The nodes have done their scans by then: this saves the link and the gateway, not them.
A query whose replies fit, and whose decoded points do not, is still refused late.

## The join

The guess was that it was not aggregated on the shards. By the split's rules it is, but 16 series a pod become 4, since the query
groups by method. That leaves about 155,000 groups, or 37M cells, and the column evaluator declined above 32M. So it went to
Prometheus' engine. `BenchmarkGiantJoin` has that shape and took 31 s, on the gateway alone. Windows of steps existed for long
ranges; they are now halved until they fit, down to 8 steps, and it takes 1.0 s. It allocates about 3 GB either way, so the
gateway's memory was not what made it slow.

## The quantile

Its values were charged twice: as replies, and again as each group was decoded, although a group is dropped before the next. Now only
the largest group of each worker counts, which about doubles the size that is answered.

1.4M series at 241 steps are still up to 2.7 GB, against a budget of 2.4, so that query may well be refused, now before it moves. I did
not build stretches of steps. They would bound the memory, but the same bytes would cross the link, for 7 s at 3 Gbit/s. The cure is a
selection in two rounds, in which sketches bracket the rank and nodes then send only the values inside the bracket and a count of
those below. It needs both rounds to see the same data.
