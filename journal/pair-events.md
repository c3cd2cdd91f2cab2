# A pair's events: only those of handovers, shared, in a fixed room

**Problem.** Each stale marker and each beginning of a replica's series is an event, which [handovers](pair-handovers.md) need. An event took about 1.7 KB, and a series kept its events for 15 minutes whenever its kin "may hand over".
That was true of every kin once any series of the shard had retired, and of a whole metric of kube-state-metrics after one change. So one failed scrape cost 3.5 KB a series that nothing counted.

| option | what became of it |
|---|---|
| count the events | The limit would fall sevenfold at a failed scrape. Not built. |
| only bound them | A series that lists nothing loads 45 minutes of samples for each sample, and a large kin runs out of an entry's work, which leaves its turns to reads for good. Kept only as the last resort. |
| a kin's own time of retirement | Needless. A kin's bounds already outlive its retired series, so a new kin takes the shard's time once, and a deletion raises it. |
| keep no list for events outside handovers | The next handover of a large kin must then load all its series. It also needs a walk over the kin whenever a scrape turns out to be a handover. Not built. |
| **outlines, a log of scrapes, shared lists and a room** | Chosen. |

**Decision.**

- A handover needs a marker and a beginning of one replica in one scrape. A kin's three bounds tell that for most events. In a large kin something changes at every scrape, so from 16 series on it also logs its recent scrapes.
- An event that can be in no handover stays an outline: a replica, a time and a gap. A series of a large kin lists it with no load. Whether an outline still suffices is asked at each use, so nothing has to be told when a scrape becomes a handover.
- Series of a kin with equal events share one list. The sightings of an event share one array.
- A shard has 48 bytes a series for lists, which the limit counts whether they are used or not.
- A series that gets its first replica has no earlier events. It used to be doubted like one that returns.
- Turns grow with every missed scrape, to 1 KB a series, and were counted as 32 bytes. Equal lists are now shared, and all are counted.

**A wrong guess.** At first a series that found the room full listed nothing. When half of every small kin was replaced at once, each entry then loaded the same events three times, ran out of work, and left turns unknown. An entry may now borrow 4 MiB until it ends.

**How it was checked.** The older models restart the shard so often that nearly every scrape is doubted, so they hardly use an outline. `TestALargeKinShowsWhatTheFunctionChooses` never restarts. It and the two tests beside it catch all of six planted bugs.

## What a pair costs

`BenchmarkPairTroubles` has 40,000 series at 15 s, and weighs the heap after checkpoints for five minutes. These are bytes for each series, from one run each.

| trouble | 0.6.0: at rest, peak | now: at rest, peak |
|---|---|---|
| none | 611, 661 | 599, 651 |
| a fails one scrape, after a retirement | 611, 4,085 | 598, 684 |
| likewise in a large kin that keeps changing | 1,627, 4,176 | 522, 728 |
| likewise in one that then changes once | 536, 4,147 | 520, 711 |
| one sender becomes a pair | 96, 2,795 | 96, 660 |

The peaks include a merge that is under way.

Three nodes of 1 GiB on four busy cores took 750 pods of 200 series at 15 s, half of them buckets, from senders with four queues each. These are one node's figures, from one run each, over two minutes.

| | one sender | a pair, 0.6.0 | a pair, now |
|---|---|---|---|
| series limit | 2.47 million | 572,000 | 563,000 |
| cores, at rest | 0.042 | 0.096 | 0.076 |
| live heap, MB | 92 | 234 | 201 |
| cores, after a has failed one scrape | 0.039 | 0.65 | 0.54 |
| live heap then, MB | 80 | 873 | 225 |

## Still open

**A missed scrape still costs cores.** A series is chosen again at each sample of both replicas until it has settled, which takes ten scrapes. A histogram is chosen again for each request that has one of its buckets. That came to 23 µs a sample.
In the benchmark's profile half of the time is the loading of samples, and the kin now take about a tenth. Siblings cannot simply share a choice, since it depends on where each counter falls.

**A revised series keeps a whole choice.** A repair gives a recorded series a stream, and the series keeps its 200 bytes of choice and its place among kin after that has retired. Two ways out were worked through, and neither was built.

- A shared choice for series with no live stream. Such a series must leave its kin, which is safe only if no replica has ever written it. A checkpoint does not say that, so a restart would bring all the memory back at once.
- Making the series plain again, with a range for its metric in which reads choose. Every path that reads strips would need that range, and 0.6.0 would not know it after a way back.
