# Storing every replica, and choosing when reading

## The problem

[The rule of 0.3.0](pairs.md) chose one writer for each series as samples arrived, and dropped the other replica's. Five orders of the same requests gave
different answers, a healthy pair changed writers after five minutes, and each wrong guess lost samples for good. Over forty files in `bugs/` patch it.
The fault was the mechanism: a choice made on arrival cannot be a function of the samples.

## Options

| where the choice is made | |
|---|---|
| in the gateway, over series that keep their replica label | Nodes could no longer aggregate, and no summary could hold a sum. Not built. |
| on the node, at every read | Every read decodes both streams, and loses the paths that read only the ends of windows. It remains as the fallback where no result is cached. |
| **on the node, with the result cached as turns** | A healthy pair has one turn, so a read is that of one ordinary stream. Writes must keep the turns right. |

Summaries and caches must hear of a change when it is written, and must hear nothing of a hidden sample. So the shard has to know the choice at write time anyway.

A stream is a series that no index lists. Checkpoints, compaction, copies and retention needed almost no change, and the choice sees only times and values, so blocks can change under it.

## What it costs

`BenchmarkPairs` with 10,000 series for two hours at 15 s, one run on a shared machine, with the first version of the function:

| | apply, ns a sample | read of an hour, ns a series | heap, bytes a series | disk, bytes a series |
|---|---|---|---|---|
| one sender | 76 | 1,594 | 412 | 588 |
| both replicas well | 119 | 1,927 | 935 | 1,184 |
| the standby gone | 139 | 1,478 | 753 | 740 |
| the preferred one gone | 203 | 1,628 | 781 | 741 |
| it stops within the hour | 186 | 4,648 | 777 | 1,089 |
| it misses one scrape in 20 | 5,677 | 32,762 | 1,810 | 1,310 |
| the target sets uneven timestamps | 31,136 | 1,834 | 956 | 1,506 |

We expected reading to be the risk. It was writing: a series that keeps no beat never settles, so each sample ran the function over half an hour.

A read of many turns opened the stream's blocks for each. Loading each stream once and splicing took it from 33 to 10 µs.

A series with one sender, before and after, six to ten runs each: applying samples, an hour's scan and an hour's load did not differ.
A load of the last minute was 22% slower, from copying a larger result. Filling that in place left 8 to 10%, or about 40 ns.

## What the tests found late

- Forty seeds of the store's model passed. Five of 1,500 did not: a reader left a retired series with one sender out of its search of the files, if a pair's series came before it.
- A read checked that the turns had not changed under it by comparing them. Turns that were unknown before and after compared equal, and a scrape showed twice. It now compares a count of changes.
- Replicas that restarted under new names were refused at the series limit, since the dead names kept the two free places. A live series' streams are now let in, and the least recent count and retire first.
- `dedup=false` added a selector in the parser that deletions share, so a deletion with no `match[]` matched everything.

## Slow targets

0.3.0 kept the newest answer within two intervals and 10 s of a writer's death [by the primary's clock](bugs/pair-slow-takeover.md). A function of the samples has no clock.
The standby's first sample after the preferred one's last looks just as it does while both are well. If it lies just under an interval later, only the next can show a miss,
and that arrives after two intervals, a scrape's length and a batch's delay. Showing it sooner would flicker in every healthy pair, and dirty every summary.
With targets that take 8 s, real Prometheus gave 46.5 s against 40. It is an open bug.

## The old rule

Entries name series by slot, and a stream takes a slot. So a release's log cannot be replayed into streams, and the old rule stays for that alone.
We cut what had no part in what it stored: its clock, its counters and its reports. In 150 logs that the store of 0.3.0 recorded, every entry left the same samples and refs as there.

## With real Prometheus

Two Prometheus, one with each remote write protocol, and a third as the reference scraped 20 targets of 200 counters and buckets every 5 s.
The cluster began on 0.3.0, was killed during a takeover, and restarted on this build. All 66,824 samples read as before.

| event | age of the newest `up`, at most |
|---|---|
| both well; a loses a target; a node killed; b stopped | 8.3 s |
| a killed while a node is down | 17.2 s |
| a cut off while a node is paused, and its backlog | 17.2 s |
| a loses a target while b is cut off | 21.5 s |

| over 431 s | Tidemark | reference |
|---|---|---|
| samples of the counters | 172,300 | 171,900 |
| their increase | 86,190,847 | 86,205,684 |
| resets | 0 | 0 |
| samples of `up` that are 0 | 4 | 4 |

Every gap was from 2.5 to 7.6 s, none of 16,410 histograms was torn, every write got 204, and four panels' summaries equalled the exact path.
