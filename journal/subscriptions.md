# Asking the shards against subscriptions

**Asking stays.** Subscriptions made the median panel faster, by up to three fifths. They took more CPU in every run, did not
reliably shorten the p99, and let a paused gateway hold up writes. They are in `a116f53`, at their best in `85ec14f`
(`--subscriptions push` or `notice`), and were removed in `45e4b91`.

## The problem

Even a cached refresh asks one replica of each of its shards what has changed: 2 frames a query on three nodes, and 7 to 12 on 24.
If primaries pushed changes instead, a refresh would need no message. But an answer must hold every sample acknowledged before
it was asked for, so a write must then wait for the gateways.

## What I built

A gateway subscribes to a summary's leaf at its first refresh, with each primary of its shards, and drops it after 70 s without a
reader. It keeps one long poll open with each such node. The next poll acknowledges a reply, and renews a lease of one second.

| variant | a write that touches a subscribed step is acknowledged once each leased gateway |
|---|---|
| push | has the changed steps, evaluated again. A new step is pushed within 300 ms of its time |
| notice | knows that the subscription has ended. The next query asks, and subscribes again |

Each push carries the shards' attestations, so the read rule is judged as ever. It also carries positions and the oldest time
written, from which the gateway tells the result cache what changed. In any doubt the query asks the shards.

A new primary does not know the old one's subscribers. So a lease is granted only under the primary's own read lease, and a primary
acknowledges nothing for 1.1 s after an epoch's first commit. Every failover and handover would pay that. I did not time it.

I had expected pushes to ride on write replies. They cannot: the gateway that reads is often not the one that wrote, and a new step
comes due without any write.

## The race

Real processes and `tidemark-bench run`, with 45 to 70 s of warm-up and 35 to 60 s timed, each once. The variants of a row ran at
the same time, with their benchmarks, on three cores of a busy shared machine. So a frame costs more waiting here than it would
where nodes have their own cores, which favours subscriptions, and a p99 is one or two dashboard loads. The last row ran one
after the other, on another seed, and after the changes in [messages](messages.md).

*Viewers* is a throwaway change to the traffic, in which all viewers open one dashboard and almost nothing else is asked.
Frames count reads and polls. Waits are in milliseconds. Rows with * came before two fixes: too short a first push, which
made some refreshes ask, and an empty session that held up writes until its lease lapsed.

| nodes, gateways | scale, queries a minute | variant | panel p50 | p99 | frames a query | cores | write p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 3, 1 | 0.01, 400 | ask | 8.7 | 27 | 2.0 | 0.27 | 36 | 195 |
| | | push | 6.0 | 36 | 3.2 | 0.29 | 47 | 205 |
| | | notice | 8.8 | 34 | 2.9 | 0.28 | 40 | 211 |
| 3, 3 * | 0.01, 400 | ask | 10.3 | 59 | 2.2 | 0.39 | 30 | 150 |
| | | push | 9.9 | 35 | 8.6 | 0.47 | 33 | 142 |
| | | notice | 13.1 | 43 | 4.8 | 0.43 | 32 | 800 |
| 3, 1 * | 0.005, 4,000 | ask | 11.9 | 72 | 1.7 | 0.36 | 28 | 169 |
| | | push | 8.6 | 70 | 1.3 | 0.51 | 35 | 343 |
| | | notice | 11.7 | 98 | 1.9 | 0.42 | 32 | 350 |
| 3, 1 * | 0.005, viewers, 6,000 | ask | 7.6 | 27 | 1.8 | 0.28 | 21 | 131 |
| | | push | 5.2 | 20 | 0.7 | 0.29 | 20 | 128 |
| | | notice | 5.3 | 26 | 0.9 | 0.28 | 19 | 123 |
| 24, 3 | 0.005, 400 | ask | 23.2 | 115 | 11.9 | 0.58 | 213 | 570 |
| | | push | 17.5 | 55 | 52.4 | 0.81 | 203 | 449 |
| 24, 1 * | 0.005, 4,000 | ask | 29.1 | 624 | 7.3 | 0.75 | 63 | 816 |
| | | push | 16.0 | 279 | 6.2 | 0.94 | 68 | 419 |
| 24, 3 | 0.003, viewers, 6,000 | ask | 19.9 | 88 | 6.2 | 0.63 | 67 | 317 |
| | | push | 8.3 | 88 | 3.9 | 0.73 | 63 | 287 |
| 24, 1, alone | 0.003, 4,000 | ask | 16.7 | 60 | 9.0 | 0.49 | 21 | 368 |
| | | push | 6.9 | 78 | 4.9 | 0.64 | 28 | 160 |

Each run checked 124 to 153 answers against Prometheus' engine, and none differed. Subscriptions never ran under `e2e` or `chaos`,
since they had lost by then.

**A paused gateway.** Three nodes and two gateways, with all writes sent to the first. The second was stopped for 4 s, three times.

| | ask | push | notice |
|---|---|---|---|
| write p99, ms | 175 | 947 | 724 |
| slowest write, ms | 213 | 1,144 | 832 |

## Why asking wins

- **Data changes more often than it is read.** A step's samples arrive over about five seconds, and a late source touches many
  steps with each write, while a panel refreshes every 10 to 60 s. In the last row nodes evaluated 29 patches for each read that
  a subscription answered, in the place of about 8 frames. Push cost 4 to 43% more cores in all.
- **Polls follow gateways times nodes, not queries.** With three gateways and 24 nodes at the normal rate they were four times the
  frames that asking needs. Pushing only on change would not remove them, since a lease must be renewed.
- **The slowest queries cannot subscribe:** first loads, instants at any millisecond, and the exact path. Push had the lower p99 in
  five rows of eight, which I put down to queueing on three cores. In the one row where each variant had the cores alone, it lost.
- **A notice is stale at once.** Outside the viewers' load it answered 4 to 22% of the refreshes that could have used it.

Subscribing only to very hot reads would be asking in the normal mix, and the *viewers* rows at best: a median shorter by a third to
three fifths, for more CPU. That does not pay for a second lease protocol in the write path. I did not race it separately.

My wrong guess was that waiting for gateways would show in every write. With healthy gateways it moved the median by 12 ms at most,
and the write p99 followed the shared disk.
