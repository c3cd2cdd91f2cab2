# Wide panels on the gateway

All timings are from five cores of a machine whose load average was 100 to 1,500 on 32 cores. Bytes and counts are firm, and times are
good to about a third.

## The problem

Full load does not fit beside other work, so `BenchmarkWide` builds its group counts, 27,000 pods, and replays the nodes' replies. A refresh
of 22 steps took the gateway 50 to 190 ms on one core, and an instant nearly as long. So the cost was per group, not per point: each was
looked up, copied, given its own cells, sorted, and looked up again in a map of strings.

| ms, two alternating runs | groups | 22 steps, before | after | an hour, before | after |
|---|---|---|---|---|---|
| `sum by (pod)`, mostly JSON | 3,400 | 7, 7 | 6, 6 | 41, 43 | 37, 38 |
| `histogram_quantile` by pod | 40,500 | 91, 94 | 13, 19 | 429, 574 | 102, 108 |
| `topk` of a sum by instance | 27,000 | 53, 51 | 7, 7 | 254, 281 | 43, 57 |
| a join with build info | 54,000 | 186, 135 | 25, 31 | 532, 422 | 112, 132 |
| `max by (job) (a / b)` | 54,000 | 159, 160 | 31, 29 | 541, 471 | 90, 115 |

Garbage fell by a quarter to a half. Four of the five cores work on one query.

## What was kept

- **No merged table** (d750f31). Replies stay encoded. One pass chains the pieces that have equal label bytes, and then each group is
  decoded, merged and finished in scratch memory. Groups are independent, so that runs on any number of cores. Shared rounds still build a
  table, since many queries pick from it.
- **`fan`** cuts a loop by guessed cost and not by the number of cores, so no result depends on the machine. A small query starts no goroutine.
- **No sort of a range's leaves** (7be17b5). It was a fifth of the CPU that remained, and most groups are aggregated away. Order could still show in
  `topk`'s ties, which would flicker with the order of replies. So `topk` keeps one more than k, and sorts only if the last place is tied.
- **`topk` by series, not by step**, and **quantiles of ordinary buckets** without the sorting and mending that Prometheus does at every step.
  Counts within 1e-10 of each other, and anything else unusual, still go to its function.
- **Windows of 250 steps.** A day of 27,000 series passed the limit on dense columns, and would have gone to Prometheus' engine. I did not time that. With
  an hour of data in the day, the four wide panels now take 42 to 103 ms.

## The nodes are now the larger part

From warm summaries (`BenchmarkWideSummary`), nodes took about three times the gateway's CPU.

- Workers' tables were merged on one core although, with a group for each pod, they share almost none. They are now written one after
  the other, and the gateway's chains merge what repeats (24783bd). The quantile went from 62 to 51 ms and `topk` from 34 to 29, in one pair of runs. The join did not move.
- On a real cluster, a refresh of a quantile over 155,000 series read 100,000 samples in its summary's first minute, and 23,000 later. The
  difference was series that had ended before the summary began, whose minute of silence was counted from then. A stale marker that is
  itself a minute old now ends a series at once (6dcae77). I checked that in a test, and not again on the cluster.
- In the second after each step that refresh reads 600,000 samples and takes three to four times as long. I left it.
- A summary read was hedged at 50 ms plus eight times the average of all. By that rule a wide one is repeated at every refresh, on the replica that is least
  prepared. Each query's last time now counts too. I found this by reading, after 1% of frames were hedges, and tested it only on a fake clock.

## Not built

| idea | why not |
|---|---|
| Caching the JSON of old steps | It is over four times the memory of the floats. Encoding was 5 to 6% of the gateway's CPU under the benchmark. |
| Encoding one reply on several cores | It is streamed, and a client [inflates](gzip.md) it more slowly than one core writes it. |
| Remembering a join's pairs between refreshes | At full load a pod is replaced about twice a second, so no two refreshes have the same series. |
| Joining on the nodes | The two sides are different metrics, on different shards. |
| Sending each query to the gateway that has its entry | A second hop and a new way to fail. A load balancer can hash the dashboard's header. |

## Several gateways

With four in round robin, 43% of one gateway's cacheable queries missed in the first three minutes (`--scale 0.01 --queries 16000`). A single
gateway had 27% in the first two, at twice that scale and rate. Those misses are mostly read from summaries. An unused entry went after six
minutes, which behind eight gateways is less than the mean gap of a one-minute refresh. It now stays for three minutes a gateway. One-off queries are divided too, so
they hold no more memory.
