# Loads with no replica's name

Samples with no name were one stream, so importing both Prometheus of a pair with no label counted each scrape twice, in silence. So did a
backup of 0.3.0 that was restored where that release had stored the other replica. A test showed 20 samples for 10 scrapes.
[choosing-and-loads.md](choosing-and-loads.md) had called this undecidable. That holds for a few shapes of data, and not for real pairs.

## Options

Only the last was built. The others were judged against the existing tests, and have no numbers.

| option | why not |
|---|---|
| always a stream for each source, named by a block's or a backup's id | One Prometheus' blocks that come one by one would be rivals, so its late samples would hide. A data folder's log gets new ids each time. All history would leave the plain stream. |
| decide in the store, run by run | It is safe against loads at once. But one source is then cut over two streams, and each cut puts two replicas' scrapes side by side in the plain one. It also puts a guess back into the log's meaning. |
| refuse a load that overlaps | An import beside its own remote write is the usual case. |
| **decide in the loader, once for each source** | chosen |

## The design

A source goes whole to the first of the streams "no name", `~unnamed-2`, `~unnamed-3` and so on that holds no other replica's scrapes. The
comparison leaves out the source's own timestamps, so it gives the same verdict before, during and after the load. That makes a rerun
idempotent with no stable name at all. The store did not change.

The two mistakes are not equally bad. A false rival stores everything, and shows everything but late samples between even scrapes. A missed
rival doubles counts. So one series with evidence decides for the source, and the evidence is strict: three equal gaps on each side, the same
interval, and an offset that is not half of it. Half is what "every second sample is late" looks like. Real replicas have another offset for each target.

A first version also took a load's sample between two stored ones as evidence. But a load that fills a hole between two restarts has such samples,
and so does each block of a rerun. Now a stored sample must lie inside the load's.

The same comparison runs again after the load, which is how two loads that began together are found. Preventing that needs [a lease](bugs/unnamed-loads-at-once.md), which came later.
The refusal of an unnamed import beside a live pair guarded against this bug only, and is gone.

## Checked

Two Prometheus scraped a node exporter and one of themselves each second, 45 times. The count is that of one series, and was 45 in every case.

| cluster | loads | streams |
|---|---|---|
| empty | import a, b, b, a | no name, `~unnamed-2` |
| a's remote write with no name and with `up` dropped | import a; then b | no name; then both |
| a's remote write under 0.3.0, upgraded | 0.3.0's backup of a; then of b twice, and an import of b | no name; then both |

None warned. The model of an import now plays two unnamed replicas too. It passes with 8 seeds of 200 series, and one Prometheus still loses nothing.

A restore of 0.3.0's backup [forgot the replica](bugs/restore-drops-sources.md) of its imported samples. That is the opposite question, whether a named import is the same sender as
unnamed samples, and timestamps do not answer it.
