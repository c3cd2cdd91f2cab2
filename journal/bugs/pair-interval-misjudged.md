# A pair took missed scrapes for a longer interval, and the reverse

**Found by** the model that checked the strictness of tests, which took each excuse out of the model of senders.

**How it showed.** After a raised interval the first scrapes were stored from both replicas. After both had missed several, a sample was left out with none near it.

**Cause.** The two look the same until later scrapes have come.

**Fix, in part.** Samples after such a hole stay tentative, and are judged by the gaps that follow them in the queue. The model now checks the end result with no excuse, except in worlds whose series retire.
Without the excuses 71 of the first 2,000 worlds failed these checks before, and 16 with the first version of the fix, 15 of them with retirement. That version also judged the last samples before the change by the longer interval, and so kept a refuted marker.

**Second fix, for backlogs.** There were three causes.

- What the queue showed of the interval was dropped once it equalled the replicas' own, and a backlog then fell back to the old one.
- A series that had retired did not ask the queue at all.
- A standby's old sample was judged by the present interval, so all its backlog from before a lowering was stored. It is now judged by the gap that six stored samples keep beside it, unless its own gap shows those to be holes.
  With four, one world lost a sample.

With the strict check on worlds that retire too, those of worlds 8,000 to 19,999 that store a scrape twice fell from 104 to 56, and those that leave one out from 11 to 10. I had not looked at these worlds before.
`TestABacklogThatSpansANewIntervalIsStoredOnce` has six others. Taking a far stored sample for nobody's mended world 252, but lost another of its samples, and was undone.

**Still open.** `TestKnownTheIntervalIsMisjudged`. Let `a` scrape at 0, 4, 8 s and so on, and `b` at 2, 6, 10. If the interval is 4 s, half must be left out. If it is 2 s and each misses every other scrape, none may be.
Remote write carries no interval, so for any number of gaps that a rule waits for, there are two such histories. The first scrapes of a new interval in a backlog, and a shuffled backlog, could be told by waiting for
the other replica's whole backlog, which [memory](pair-writer-stop-fills-nodes.md) forbids.

**Cost.** Tentative samples for up to twelve samples after such a hole. An old sample in a hole takes up to 13 more reads, unless it keeps the present interval.

## Since replicas are chosen when reading

The model passed with any 23 wrong worlds of 4,000, and looked for doubled scrapes only once all had arrived (J54). It now names each world that is wrong, and `TestNoScrapeCountsTwiceWhileSamplesArrive` looks earlier.
Tracing the 17 wrong worlds gave three causes that could be mended:

| cause | fix |
|---|---|
| At five minutes, a window of 910 s often held one gap, which was a hole. | A value's window reaches 2,700 s. A marker's stays, since its delay must be that of 0.4.0. |
| A series' first gaps passed for missed scrapes if the interval then fell. | They do not if they repeat, or if a later gap is off their grid. |
| A standby's first sample after a failure yielded as if the series were new, although the preferred replica had a hole there. | It fills the hole. |

| of 24,000 worlds | before | after |
|---|---|---|
| a scrape counts twice | 40 | 15 |
| a scrape is hidden | 53 | 34 |

A few worlds at five minutes are newly among the hidden, such as 739 and 2158: the wider window now sees a run of alternate misses, as it always has at shorter intervals.
The wider window first broke intervals of 40 minutes, where one missed scrape empties a side of it, and a wait never ended. Such a stream does not wait.
The rest is `TestKnownANewIntervalAndMissedScrapesCanBeMistaken`.
