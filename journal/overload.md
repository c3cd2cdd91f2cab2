# Overload

Overload must get a status code, and memory must stay near `--memory`. `docs/limits.md` has the limits; this is how the missing ones
were found. All runs were on 16 cores of a machine shared with other work, at a load of 70 to 90, and each is a single run.

## Limits that ignored `--memory`

Reading the write path showed five, all fine at the default size and fatal on a small process.

| what | was | now |
|---|---|---|
| a decoded write | 512 MiB, reserved only after decoding | a quarter of the gateway, reserved as it grows |
| the gateway's table of series | 64 million keys, about 4 GB | a quarter of the gateway |
| live series on a node | counted, whatever their labels | each 512 bytes of labels count as a series |
| samples waiting for a checkpoint | a log of up to 1.5 GiB | 3/8 of the node |
| metadata | no limit | a sixteenth of the node |

I had put metadata down as too small to matter. Ten seconds of new metric names with 4 KB of help took nodes with 300 MiB from about 285 to
425 MiB of anonymous memory, and it would never have come back. Refusing the entry would hold up the samples merged into it, and one
fixed limit per shard cannot suit both 1 shard and 1,024. So a node drops new descriptions beyond its share, and replicas that are
over the limit may differ in them.

## The peak that was not the queries

With 256 MiB a member, `flood-queries` and `flood-cancels` took nodes to between 383 and 431 MiB. I guessed at the copies of a large reply on
its way to the socket. A heap profile had 7 MB under reads, and 193 MB in summaries whose gauge said 61 MB. The parts of evicted summaries
were counted as free, but their backfill jobs still stood in the queue behind more urgent ones. Dropping those jobs at eviction gave:

| flood, 10 s each, in this order | peak of any member before, MiB | after |
|---|---|---|
| bodies that unpack to 8, 30 and 120 MB | 233 | 223 |
| new series | 227 | 233 |
| huge queries | 394 | 270 |
| huge queries, cancelled | 383 | 267 |
| new shapes | 273 | 258 |

A throwaway client with 48 connections covered the rest, on `tidemark up` with 300 MiB for each node and the gateway. Metadata, 4 KB labels
and look-ups of every series, in turn, peaked at 336 MiB. A backlog of 25 million samples peaked at 402 MiB, counting mapped files, and
left at most 181 MiB of anonymous memory. No run logged a takeover or a member going down.

## What is left

- `flood-series` reports 3 to 31 new epochs. The logs show no takeover and no dropped replica, so I read them as the controller moving
  primaries for the new load. The check counts any epoch, and still fails.
- Writes that wait for a full node keep their share of the gateway for up to 15 s, and waiters are served in order. So an innocent
  sender's slowest write took 5 to 16 s during the worst floods.
- Up to 4 of about 260 ordinary queries failed during a flood of queries. I did not look into their statuses.
- Prometheus' engine is bounded for each query, but what it allocates above the leaves is not added up across queries.

## Floods and other clients

The slow writes had two causes. Writes that a full node refused were tried again for 15 s, and held the gateway's memory meanwhile. They now get
503 at once. And waiters for memory are served in order, so small writes stood behind huge ones. They now have some memory of their own.
The failed queries were all shed as repeats: a flood of texts that never repeat counts as first-time queries, so the node shed the few innocent
repeats and kept the flood. It now spares repeats while they are a small part of the backlog.

`chaos --scale 0 --shards 64 --nodes 3 --memory 256 --calm 5s` with the six floods, on two cores of a shared machine, once before and once after:

| flood | longest ordinary write before | after | ordinary queries failed before | after |
|---|---|---|---|---|
| bodies | 5.4 s | 0.6 s | 0 | 0 |
| series | 5.7 s | 1.5 s | 0 | 0 |
| labels | 0.2 s | 0.7 s | 0 | 0 |
| queries | 16.3 s | 0.9 s | 1 of 276 | 0 of 282 |
| cancels | 0.3 s | 0.4 s | 0 | 0 |
| shapes | 0.7 s | 0.7 s | 10 of 285 | 0 of 279 |

The flood of shapes went differently the second time: 18,352 of its queries were refused and 710 answered, against none and 2,204. I did not find out why.
