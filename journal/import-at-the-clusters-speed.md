# Importing history at the cluster's speed

## The problem

`import` took only local folders, sent everything again after a failure, and ran at 2.8 to 3.9 million samples a second on 32 cores, of which it used 7.
The aim was 50 million. A profile showed why: the command took 1,300 ns a sample, twice the whole cluster. Each of its eight lanes walked the whole index through
the library's querier, and a load with no replica's name read all blocks two more times to compare them.

The blocks here are from `tidemark-bench blocks`. Two hours of the estate have only 170 samples a series, so labels cost about as much as samples. That is the hard case; compacted blocks have far longer series.

## The floor

This is an estimate, from the parts' own times on these cores.

| step | ns a sample |
|---|---|
| decoding a chunk | 8 (measured; the library's iterator takes 16) |
| encoding for the wire, and checking that in a gateway | 12 |
| three copies: the network, the log and its sync, at 3 to 4 bytes | 15 |
| three copies: decoding, appending, and packing a file | 90 |
| labels, at about 12 µs a series for the command, the gateway and three copies | 70 |

So about 200 ns, or 160 million a second on 32 cores. Fifty million allow 640 ns with no core idle.

## The design, and what it beat

| choice | instead of | why |
|---|---|---|
| reading blocks by ranges, with a reader of our own | a copy on disk, or the library's reader over a cache of pages | A block may be larger than the disk. The library's reader panics where a read can fail, and has no way to read a share of the series without the whole index |
| slices of the index, dealt in bit-reversed order | one reader that deals series to lanes | The index is sorted by metric, and a metric has few shards. Not built |
| the log's float records as a field of remote write 2.0 | raw chunks for the gateways to decode | Decoding is 8 of the command's 100 ns. Tombstones, merging and `--from` need the samples anyway, and restores gain too. Not built |
| the ordinary write path | files that the command builds and the nodes adopt | That would be about three times as cheap. But it needs a second way past conflicts, pairs, quotas, fences, moves, and the change lists of summaries. Not built |
| a ledger in the cluster | a file beside the command | A Kubernetes job loses its file, and a file outlives a cluster that is founded again |

## What each step gained

CPU in ns a sample, for 93 million samples into three nodes. These are single runs on four cores of a busy machine, where one build varied by a half between runs.

| after | command | gateway | each node |
|---|---|---|---|
| the start | 1,195 | 151 | 193 |
| slices, the reader, and comparing only where the cluster has series | 193 | 177 | 161 |
| float records on the wire | 113 | 137 | 147 |
| runs in the store, here before later samples of the same series | 87 | 99 | 98 |
| that build, with a replica's name | 89 | 95 | 280 |
| runs in a pair's choice | 104 | 109 | 234 |

The manual has users start remote write first. So in practice the history of each living series is late, and with `--local-retention` it is before the horizon too.
Both took a look-up for each sample. A run now asks once whether its series has a sample in its time.

## Wrong guesses

- **I judged each write against the quickest.** The window shrank if one took three times as long. In a model with equal writes that was right. But a write of new, short series costs five times
  one of long series, so on 32 cores the window stayed small: 10.5, 14.6 and 15.1 million a second on 7 to 9 cores, and no more with six nodes. Named replicas, which cost more, ran faster (17.8), which gave it away.
  Now the mean of a round is compared with that of a probe at a quarter of the window.
- **I took resuming for cheap once the ledger was there.** A run that was killed resumed in 100 s what it had stored in 4. Every series of its last two seconds was in the cluster and not in the ledger,
  and each took a query to compare. I announced each group before its first write, and compared only a sample of it. That left 51 s, since a comparison reaches 20 minutes back, so I sampled the next group too. That [was wrong](#a-ledger-must-prove-itself).
- **I first told readers only of a run's ends.** That is enough for right answers, but the store's twin test demands equal change lists. `AlikeUntil` keeps them equal at no cost.
- A block that is marked for deletion was passed over if any other named its sources. Each of Mimir's split shards names them all, so half of the series could be lost. Coverage now goes by shard.

## A ledger must prove itself

At first a ledger counted unless something had removed it. Review found three ways in which that failed, and mending them showed a fourth.

| case | effect |
|---|---|
| A deletion could not reach shard 0, which has the ledgers, within a second | the next run passed over the deleted samples, and exited with 0 |
| `accept-loss` removed nothing. Even if shard 0 had lost the ledger, a gateway's copy put it back | likewise |
| A slice was half written when a deletion removed the ledger | the command listed it in the next one |
| A run that resumed compared only a sample of its series | it missed another replica in the others, and both counted |

Now a ledger has a **mark**: the position of each of the tenant's shards, taken after the slices that it lists. It counts only while the shards say that nothing has been deleted since, and that their logs still have
those positions. The repair of rules asks just that, so the nodes needed no change, and the deletion's hook is gone. Each save moves the mark on, and if that fails the test, the slices in progress are not listed either.

| option | verdict |
|---|---|
| a deletion waits for shard 0, and `accept-loss` removes ledgers too | Not built. Each new way to lose a sample would need its own hook, and a crash between the two steps remains |
| the positions alone | Not built. A loss may take only entries after the mark, or an object of the bucket. So a mark also fails if the map has given up an epoch at or after it |
| a ledger ends with any new epoch | Not built. It is simpler, but a node's restart is the usual reason to resume |
| count each slice's samples in the cluster | Not built. That reads all that resuming saves |

A run with no replica's name now compares every slice that is not listed. It has its stream already and looks only for rivals, which lie within its own times. So it does not reach 20 minutes back, and the next group
costs no query for each series. The slices that were in progress do cost that again, which is the price of being right. Naming the replica avoids it.

These are single runs of 22.7 million samples into three nodes, on two busy cores. An import with no name and no fault took 13 s. The command was killed partway, and after its second run a backup counted every sample.

| first run | the second passed over | and took |
|---|---|---|
| no replica's name | 8.9 million | 76 s |
| named, and a node was killed too | 6.6 million | 26 s |
| named, and a deletion came after it | none | 28 s |
| named, and it went on for 5 s after a deletion, twice | none | 10 and 13 s |

## On 32 cores

With the first window, three nodes took 795 million samples at 10.5, 14.6 and 15.1 million a second. The cost was about 580 ns a sample: 105 in the command, 100 in the gateway and 370 in the nodes.
That is three times the floor, and would allow 55 million a second. The present window has not been timed on 32 cores.

## On four busy cores

Each is one run.

| | |
|---|---|
| 93 million samples into three nodes | 25.8 s and 67 CPU seconds. The earlier build took 54 s and 180 |
| the same by `vmctl prometheus` into one VictoriaMetrics, with one copy | 42.7 s and 162 CPU seconds |
| 221,000 samples into a new cluster | 1.2 s, against 0.37 for `vmctl` |
| a node killed, and then the command | The second run passed over 47 million samples. Then 357 range queries of 119 metrics equalled those of Prometheus on the same blocks |
| live writes beside an import, at 2.8 million a second on the same cores | p50 from 5.2 to 5.9 ms, and p99 from 16 to 57 |
| a panel | p50 from 2.4 to 2.5 ms, and p99 from 5.5 to 13 |

## What stands in the way

- A write of 100,000 samples is one entry of one shard, so a live write to that shard can wait behind it. The pace watches means, and does not see that tail.
- A named replica costs the nodes nearly twice as much, since each entry's samples are read back to choose among streams, even if there is only one.
- Where a load with no replica's name overlaps the cluster's own samples, each series takes a query: about 1,500 a second on four cores. That includes running a finished import again. The comparison belongs on the nodes.
- Groups of blocks go one after the other, and the next is not opened meanwhile.
