# Backup, restore and import

All figures come from 16 cores of a machine that others were using, at a load of 65 to 160. Sizes are exact; times are not.

## Files or samples

A node already has immutable files and an export call, so the cheap backup is a copy of each shard's checkpoint. I did not build it.
It would restore only into the same layout, and placement was about to change. It would tie every old backup to the segment format,
which did change within the hour (version 2, with new series keys). It also needs a second way into the store, beside the write path.

A logical backup needs only the read path and the write path, and gets their guarantees: a page is a read under a lease, so it holds
what was acknowledged before it, and a resent sample counts once. The price is no single instant, and a restore at ingest speed.

The one assumption is that a stored sample stays in its shard. If shards ever split or hand series over, the parts need another meaning.

## Pages

A shard at full load has about 10 million samples an hour, so it must be cut. I cut by time, oldest first, which keeps restores on
the store's append path. The gateway does not know a shard's density, so it asks for everything with a byte limit; the node gives up at
the limit, and the gateway quarters the span. A small page doubles it. The cursor is just the start and the width, so gateways keep no
state, and the test kills one in mid-backup. A small shard costs one request. The waste is a few abandoned reads of at most 64 MiB for
each large shard; I did not measure it. One instant can be larger than a page, and then only the node's own limit holds.

## Encoding

The float samples of a 65 million sample backup of the benchmark's workload, labels included, encoded three ways by a throwaway program:

| encoding | bytes a sample | ns a sample |
|---|---|---|
| remote write 1.0 with Snappy, which needs no format of ours | 8.90 | 424 |
| Prometheus XOR chunks, then Zstandard | 3.29 | 257 |
| **columns of varints (scaled decimals, or bits), then Zstandard** | **1.71** | **141** |

The store's own blocks were the fourth choice. They are tuned for scans and will keep changing, and a backup's decoder can never be
deleted, so it should be short and dull. I did not measure them here.

A folder with a file for each part beat one stream without a race: a finished file is the whole of the resume logic, and damage costs a
thousandth of the data. Each part's SHA-256 is checked before any of it is sent, so a file from another backup is never written.

## Loading

Restore and import send remote write 2.0 rather than use a route of their own. Its reply counts what was stored even with a 400, which
is all that is needed to account for each sample. A restore of 65 million samples, backed up again, gave the same bytes in every part.

- The generated protobuf code omits a value that equals 0, as proto3 does, which would turn -0 into 0. Floats are encoded by hand.
- The `snappy` package's Encode is the slow, better mode. `s2.EncodeSnappy` took the command from 15-19 s of CPU to 8-9 s. (The size of a
  write changed between those runs too.)
- I first cut writes at 2 MiB encoded. Short series that share symbols decode to many times that, which a small gateway refuses with
  413. Writes are now cut by what they will take once decoded.
- Retention moves during a load. The client filters by the floor, and after a 400 asks for it again, so that a sample which expired
  on the way is not reported as rejected. Leaving old samples out exits with 0, since a backup of a full cluster always has some by
  the time it is restored; leaving out all of them exits with 1.

Writing the import page showed a trap: a controller started without `--retention` fell back to 15 days, and would have deleted an
imported year for good. The map now remembers the retention.

## Prometheus pairs

I expected a page of configuration: drop the `replica` label and let the samples interleave. With two real Prometheus that gave
2 false counter resets in 200 series within about a minute, a rate 3% off, and twice the samples. docs/pairs.md has the table.

Choosing one replica needs agreement between gateways. The controller could hold it, but writes must not depend on the controller, and
a choice by arrival time goes wrong when both replay a backlog. The store already has a compare-and-set: the first value at a timestamp
stays. So a replica claims ten seconds of sample time by writing a sample. It claims three turns ahead to stay the writer, and stops at
the first that it loses; without that stop, two that start together would leapfrog for ever (seen on paper, not run).

The cost is a gap of 30 to 40 seconds at a takeover, and a 2xx for samples that are not stored. That is why it is asked for in the URL,
and answered with 202 instead of 204. Lost claims first counted as rejected samples, which would have kept our own alert firing.

## Refusing a load that does not fit

An import left out 75% of its samples as too old and exited 0. Both loads now count first. A block's bounds settle most of that, and
only one that straddles the floor is read. A backup's manifest has no times, so a restore decodes everything once more, on eight
goroutines. A new field would not have helped the backups that exist. A `--from` before the floor is refused too, or it would bring the silent
loss back. A new cluster has no floor for its first moments, in which a load stored what was deleted a second later, so a load waits for it.

The same kind: a data folder's write-ahead log was skipped with a note on standard error. Prometheus' `FlushWAL` works in the source
folder and leaves out the out-of-order log, so the logs are copied and opened as a database.

## Not done

- Incremental backups. Late samples make "since yesterday" unsafe without the change lists, which are kept only for minutes.
- A restore that reaches a node's series limit should wait for retirement, which takes 15 minutes or more. I did not run that.
- What a backup does to dashboards' latency was not measured.
- conda-forge here has no Grafana, so the dashboard's queries have been run and its JSON has never been rendered.

## Forgotten external labels

A Prometheus block does not hold its external labels. Imported without them, its history was stored beside what remote write had sent, every sum over
the overlap doubled, and the exit code was 0. Requiring `--label` would burden those who have none, and a warning scrolls away. So an import first looks up
16 `up` series of its newest block. If the cluster has them only under further labels, it writes nothing and names one. It cannot tell if remote write has
not started yet, or drops `up`.
