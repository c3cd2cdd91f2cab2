# The first scrapes of 1,000 tenants overloaded a cluster for minutes

**Found by** `BenchmarkTenants` on two cores, with 26,114 replies of 503 and 16 GB.

**Wrong guess.** That tenants are the cause. With `--memory 3GiB`, one tenant with all 2 million series had 769 failures within a minute too.

**Causes,** from profiles of the real program.

1. A series that goes with its labels costs the nodes far more than a sample, but a gateway bounded its writes only by bytes. So it queued more than 15 s of work. Those writes timed out, it learned no refs, and the next scrapes sent the labels again. In one round of 15 s, no new series was confirmed on saturated nodes.
2. Past half of its series limit, a node counted all its series whenever they had grown by 1/32 of it, and new ones waited. That took about half of its time.

**Fix.** A gateway has only a window of such series under way. The others wait there, and get 503 before they cost the nodes anything. While an eighth of its limit is free, a node rests between counts for twenty times as long as one takes.

Three nodes, a gateway, a controller and the clients shared the cores, with `--memory 3GiB`, on a busy machine. Each figure is one run of 5 or 9 scrapes. Failures are writes and queries, and memory is the most that was seen at a scrape's start.

| | two cores, 1,000 tenants: failures | GB | one core, 600 tenants: failures | GB |
|---|---|---|---|---|
| before | 1,299; 1,653 | 8.3; 8.8 | over 2,179, and stuck | 7.0 |
| fewer counts alone | 1,676 | 7.6 | | |
| a window of 32,768 for each member alone | 841 | 6.0 | | |
| both | 0; 0 | 5.4; 5.3 | 7,195, and stuck | 7.6 |
| both, and a write keeps its part for all of its 15 s | | | 1,684 | 4.6 |
| **both, with a window of 8,192** | 96 | 4.5 | 350 | 3.7 |

The small window won because it also recovers on one core, within a minute. With `--memory 16GiB` the old program had 912 failures in one run and none in another.

**Cost.** A burst that the nodes cannot take still gets 503. Until [the map shows that a shard is down](down-shard-fills-window.md), writes that are stuck on it keep their part for 7.5 s, so others with over 64 new series can wait or get 503.
The window is fixed, so nodes that cannot take it in that time could still fall behind. The rate of new series on fast machines was not measured.

**Tests.** `TestNewSeriesWaitAtTheGatewayWhileTheNodesAreBusyWithOthers`, `TestNewSeriesOfAShardThatIsDownKeepNoOthersOut`, `TestABurstOfNewSeriesIsCountedOftenOnlyNearTheLimit`.
