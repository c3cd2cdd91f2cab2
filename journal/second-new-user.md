# A second new user's trial

The question was whether the manual alone takes a company in and out again, and whether a stranger can read the code. The user was a model that had not seen the project.
For the first two parts it read only `README.md`, `docs/*.md`, and the program's help and messages. The build was 5f2e4b51, on one machine, over loopback. Each trial ran once.

## Moving in and out

| source | what it was |
|---|---|
| a pair | Two Prometheus scraped three made-up targets and one of themselves every 5 s, for about five minutes. Each had a day of history from `promtool`, at another offset and with its own hole of 30 minutes. Remote write was turned on later, and then both snapshots were imported. |
| a bucket | A day of blocks from three weeks ago, on SeaweedFS. They came from `promtool`, with Thanos' labels added to `meta.json`. Thanos itself did not run. |
| a collector | It took a gauge, a cumulative and a delta sum, and both kinds of histogram, and exported to Tidemark and to a third Prometheus. |

Eleven range queries over the history, the seam and the live samples gave 45,750 points. None differed from the preferred Prometheus' by more than a billionth.
In that replica's hole, all 810 points of a gauge were the other's.

A fourth Prometheus then read everything back by `remote_read`, and each sample was compared by its labels, time and value. The labels of the OTLP scope, which only Tidemark adds, were left out, as was the job of the trial with deltas.

| | in | missing | different |
|---|---|---|---|
| replica a | 258,285 | 0 | 0 |
| replica b | 258,383 | 0 | 0 |
| the bucket | 211,680 | 0 | 0 |
| the collector | 400 | 0 | 0 |

That is 728,748 in and 728,748 out, of which 2,605 are native histograms. vmctl, writing to a stand-in for VictoriaMetrics, gave all 726,143 floats unchanged.
It turns native histograms into series of its own, which were not compared.

| wrong input | what happened |
|---|---|
| an import older than the retention, also after raising it | Nothing was written, and the message named both ways on. The manual had warned of it. |
| a wrong bucket, prefix, key, folder, label or duration; `--tenant-folders` on a bucket of Thanos | Each was refused, with its cause. |
| Prometheus' address as `--url` | "the gateway answered 404: 404 page not found". It does not say that this is no gateway. Left. |
| the same import twice | It counted once. |
| deltas with no `delta_to_cumulative` | The collector logged a message that names both cures. |
| the SDK's URL as the collector's `endpoint` | 404, and the collector dropped the points. |

## A cluster by hand

Three controllers, two gateways and six nodes in three zones were started role by role, with the secret and tokens, and without systemd. A Prometheus wrote 1,844 series every second throughout.

| fault | repair |
|---|---|
| a node killed, and its folder deleted | Started empty, it was whole at the first look, 12 s later. |
| a node gone for good | With a new node and `decommission`, the cluster was whole 11 s after the kill. |
| a controller, a gateway and a node gone at once | Each was replaced by the table in Operations. |

Afterwards Tidemark had exactly the sender's 467,372 samples, and the sender had logged no warning. No queries ran during the faults.
A wrong secret, a read token for `init`, and an `init` with a node missing each got a message that names the cause.

## What tripped me

| where | what | now |
|---|---|---|
| HTTP API | The examples for leaving give one replica of a pair: 483,542 samples of vmctl's 746,265. The page did not say where `dedup=false` goes. | It does. |
| Sending | There was no setting for a collector, and the only OTLP URL shown is wrong for one. | It has a row. |
| Migrating | The example for two replicas left out the external labels, and so imports into other series than remote write's. | It has them. |
| Pairs | Its `remote_write` lacked `send_native_histograms`. | It has it. |
| Operations | A replaced disk needs "the same address or `--id`". Started so, without `--zone`, the node became a zone by itself, and `status` showed only a dash. | The page asks for the zone. |
| Setting up | Zones came only after `init`, and the data folder was never named. "The same variables" without systemd leave every member on loopback. | Steps 2 and 3 say so. |
| Runbooks | A lost machine is three members in the manual's own layout, and the page spoke of one. | It says each. |
| `decommission` | A node's HTTP address gave only "there is no node or gateway". Its id is its cluster address. | It points to `status`. |
| Scale | It has two sizings, below. | Passed on. |

### Sizing

The task was 40 million Kubernetes series at 30 s, 15 days and 500 queries a second. That is 1.33 million samples a second, and 1,730 billion kept.

| | by the estate's table | by the section Sizing, to which the other pages link |
|---|---|---|
| nodes' cores to provide | 48: six nodes, since four are needed for rollouts and zones should be equal | 90 by samples, or 680 by series |
| nodes' `--memory` | 156 GiB | 2,400 GiB, at 2 GiB for 100,000 copies; or 40 GiB, by the series limit |
| disk | 12.1 TB | 10.4 TB |
| gateways | two of 8 cores, and a third to lose one | 2 to 12 cores in use |

I would order by the first column, with the second's three controllers. The page does not say which applies. Its first table also leaves open whether series and disk include the three copies, gives no
memory for a gateway, and gives nodes 26 of 32 GiB where the other pages say 60%. No page turns disk in use into disk to buy: at 85% it is 2.4 TB a node, or 4.7 TB if one must take over its zone.

## Fifteen files at random

The draw was `git ls-files '*.go' | grep -v _test.go | shuf -n 15 --random-source=<(yes 20270110)`. I read each file and its package's comment, and wrote this table before I looked further.
**I could follow 11 of 15. The goal was 13.** A draw at 0.5.0 gave 11 too.

| file | what I took it to do, and to prevent | followed |
|---|---|---|
| `api/lease.go` | Attaches to a load's write a callback that confirms its holder's lease. I could only guess that it keeps two imports apart: nothing says what is leased. | **no** |
| `cluster/placement/release.go` | Maps a layout's kind to the release that founded such clusters, and back. It lets a new cluster place series as an old one did, so that old shards are not read by the wrong rule. | yes |
| `cluster/clock/vote.go` | Weighs the machines' clocks by zone, and finds how far a majority would move ours. One wrong machine or zone cannot move the cluster's time. | yes |
| `tidemark-bench/epochs.go` | Has the flags of the command that times plan versions and a failover. It refuses a version with no summary, and saves the result of a failed run too. | yes |
| `read/shared/split/chain.go` | Folds a selector and the functions over it into one leaf, and refuses where shards would answer otherwise than the engine. I could not tell what `rests`, `cautious`, `assumed`, `marked`, `inGaps` or `noLeaf` mean, so not why most refusals are there. | **no** |
| `cluster/member/calls.go` | Sends a member's requests to the leading controller. A call ends when that one stops leading, so none hangs on a deposed leader. | yes |
| `tidemark-bench/storm.go` | Has the flags of `storm` and `adapt`, which time new panels with and without a flood. A run with a bad verdict fails the command. | yes |
| `api/memory.go` | Counts long forms, and every request while the process is full, against pools. Requests that no query's account covers yet cannot run a gateway out of memory. | yes |
| `bucket/uploader/save.go` | Decides when a shard is saved, and appends its checkpoint to the bucket, so that the bucket neither lags nor lacks an object. I could not follow the conditions: mark, head, spare, `checked`, `wanted`, `Awaits` and `through` are not explained. | **no** |
| `api/promjson/strings.go` | Escapes a label as Prometheus does. A quote or a control character cannot break the JSON, or make it differ from Prometheus'. | yes |
| `cli/values.go` | Trims the environment, and parses addresses and counts. A secret's line break or a mistyped address does not pass for a member that is down. | yes |
| `cli/up.go` | Checks the flags of `up`, builds each member's command and waits until gateways are ready. It keeps secrets off command lines, and takes no stranger on the port for its gateway. | yes |
| `cluster/feed/pack.go` | Compresses a plan update once for each version that members have. Hundreds of members that fetch a large plan do not each cost an encoding. | yes |
| `write/host/merge.go` | Joins the gateways' floats for a shard into one log entry, so that entries do not grow with gateways, and splits the result again. I could not follow which writes may merge (ticket, fence, `cramped`, `Spares`), or what adoptions and evidence are. | **no** |
| `api/federate/federate.go` | Writes the latest samples as text or protobuf, in batches that reuse memory. No TYPE line repeats across pages, and no series takes the gateway's address as its `instance`. | yes |

I then looked up the callers and the tests' names, and ran no experiment. Nothing there contradicted the eleven. My guess for `lease.go` was too vague: the lease keeps two replicas' scrapes out of one stream.
Five of the eleven have under 60 lines, and two of the three files with over 200 failed. All four failures had one cause: words that are defined in another file or package.
Those four now define their words and give examples. No fresh reader has tried them, so there is no second count.

## Fifteen more

Another reader, who knew nothing of the code, drew with `yes 4471` in the same way, and marked each file before looking at its callers. **That reader could follow 12 of 15. The goal of 13 is missed again.**

| file | what I took it to do, and to prevent | followed |
|---|---|---|
| `store/head/strips.go` | Gives each series a lane in a strip, and frees strips whose series have retired. A serial keeps an old name from reading the strip that took its number. | yes |
| `read/gateway/engine/loop.go` | Runs a query again in another way until an attempt holds, so that a wrong guess gives no wrong answer. I could not follow half of the ways: marks, turns, `Termwise`, `ForResets` and `lenient` are not explained. | **no** |
| `api/lookup.go` | Serves the look-ups of series, labels and metadata as Prometheus does. It bounds selectors and patterns, so that one request cannot tie up a gateway. | yes |
| `rpc/socket_darwin.go` | Sets a socket option to 5 on macOS. For the reason it points to another file. | **no** |
| `write/replica/shard.go` | Holds a node's state for one shard, and works out what each event calls for. A copy that may have lost data answers nothing until it is trusted, and a dropped member's leases lapse first. | yes, but it is dense |
| `write/host/moves_audit.go` | Counts a moving metric's samples on its old and new shards. A move whose copy lacks or changes one does not switch. | yes |
| `write/remotewrite/tape.go` | Keeps a request's body in compressed pages, in memory and then in a file. A huge write cannot run a gateway out of memory. | yes |
| `store/keyset.go` | Is a set of series with a filter in front. Nothing says who needs it, or what goes wrong without it. | **no** |
| `wire/wire.go` | Encodes and decodes the primitives of frames. Damaged input causes no panic and no huge allocation. | yes |
| `read/shared/partial/moments.go` | Keeps a mergeable mean and spread for `stddev` and `stdvar`. A small spread does not cancel, and the order of merging does not show. | yes; I took the constants of `tailOf` on trust |
| `write/route/keyer.go` | Finds a series' key and shard from the labels that changed since the last. Where in doubt it takes the slow way, so no sample gets another series' or tenant's key. | yes |
| `rpc/syscall_other.go` | Uses ordinary system calls on macOS and under the race detector. The detector then reports no false race between sender and receiver. | yes |
| `bucket/object/objecttest/s3.go` | Starts a real S3 server on loopback for tests. Dummy credentials keep the SDK from looking for real ones. | yes |
| `api/promjson/points_other.go` | Takes no points, so the general encoder writes them all. The program builds on processors that lack the fast path. | yes, from its build tag; it has no comment |
| `bucket/chain/spare.go` | Reads and mends the two copies of each manifest. One damaged object does not take a restore back, and a timeout does not pass for damage. | yes |

I looked up the callers of those three and of `points_other.go`, whose callers bore me out. The three now give their purpose and define their words. No fresh reader has tried them.
Two of the twelve have under 15 lines.
