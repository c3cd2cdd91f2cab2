# Refreshing only what changed

[Windows for each bundle](windows.md) have since replaced the guess that is described here.

One source in a hundred is two to four minutes late. A shard could say only that the *metric* had been written that far back, so a refresh read about 22 steps
of every group, where three were new. For `topk` of a sum by instance that is 8.4 MB, of which 1% differs from last time.

## Options

| design | verdict |
|---|---|
| lateness for each selector | A wide selector does match a late source, and a narrow one pays less for 22 steps than for the test. |
| patch only the final result | Works where each output series depends on its own groups. The costly panels are `topk`, ratios and joins, where it does not. |
| send differences | `min`, `max` and counts of nothing cannot be subtracted, and sums would drift. |
| keep each shard's reply | Needs no guess, but holds a copy for each shard, must merge them all again, and loses them when another replica answers. |
| keep what is final, and resend what is provisional | The least traffic, for every aggregation. It needs the summaries' watermarks on the wire, which were being redesigned. |
| **keep the leaf's late steps, and guess the late groups** | Chosen. It is the cache's own pattern, a guess that the reply checks, and no summary needs to know of it. |

Only the last was built. The store lists the series that are over 30 s behind. A read names the groups that had such series lately, and gets their
early steps from every shard. The reply names the groups that really had them. One that the gateway lacks altogether needs no second round, since every shard that has
anything for it must have called it late. That matters because a late pod is born about once a minute.

## What went wrong

- The list of late groups held only those of the last refresh. A source that delivers every 15 s is missing from a 10 s refresh, so nearly every refresh took two rounds. Groups now stay for two to four minutes.
- The guessed tail sometimes began a step earlier than the last, and so lost the kept steps on every other refresh. It now starts no earlier than they do.
- While a shard's list had overflowed, it reported the late samples as ordinary ones, which the gateway would have learned for minutes. It now says that it cannot tell.
- **I expected the time to follow the steps, and it follows the groups.** The first version moved a third of the bytes and was no faster.


## Results

`BenchmarkLateRefresh`: 27,000 pods, one in a hundred late, a refresh from summaries with the nodes' work included. Two cores of a busy
machine, so the times are rough.

| panel | kB, whole | patched | ms, whole | patched |
|---|---|---|---|---|
| one rate for each of 3,300 pods | 1,122 | 227 | 15.6 | 12.7 |
| `topk` over all instances | 9,712 | 2,785 | 118 | 84 |
| a division of all pods' series | 10,570 | 5,674 | 153 | 142 |

The bytes fall much more than the time. What stands above the leaves is still evaluated for all groups on all late steps, and completing
a window costs the gateway about what it saves in merging (for the division, 85 ms against 75). Leaves that are a `topk` or a quantile, joins
on the shards, and leaves whose groups are mostly late are not patched.

On 400 nodes a gateway used 1,668 patches and repeated 46. Its windows held 250 MB.

Windows do not travel, so behind a load balancer each gateway keeps its own and sees fewer of a panel's refreshes. At scale 0.04 that cost little: nodes sent 7.7 kB
a panel to four gateways and 7.5 to one. It was not measured at full load.
