# A vmagent pair showed two series or none when a label changed beside a fault

Fixed, except as listed [below](#still-open).

**Found by** a model that tested clients.

**How it showed.** A label changed while one replica of a vmagent pair was killed. In one of two runs, history had the old series and the new together for 8 and 13 s.

**Cause.** vmagent stamps a scrape's samples with its scheduled time, and its stale markers with the clock's. It lets the two drift apart by a tenth of an interval.
In a run at 5 s, 3 of 481 markers were 1 ms after their scrape, and the rest on it. Four places took only equal times for one scrape:

| place | effect |
|---|---|
| `dedup.FindHandovers` | No handover, so each series' replica was chosen alone. |
| the store's `kinList` | It ruled a handover out before any search. |
| `dedup.FollowTotal` | A bucket that was lost did not follow `+Inf`. |
| the search for torn scrapes | A scrape passed for torn if its lost bucket was marked early. |

**Fix.** A marker belongs to its replica's nearest scrape within `dedup.Skew`, which is a tenth of an interval and at most 12.5 s. In a handover it is shown at that scrape's time, or later as any other.
No stored sample changes. `dedup.Version` is 17, so turns and saved summaries are made again.

| of 4,000 worlds whose markers are up to 3 ms, 50 ms or a tenth off, wrong only for that | before | now |
|---|---|---|
| one change, and one replica has faults | 3,647 | 0 |
| a healthy pair, four quick changes | 3,630 | 0 |
| a histogram changes its buckets, and one replica has faults | 2,208 | 0 |
| four quick changes, and all replicas but one have faults | 3,672 | 9 |
| one change and faults, with replicas that scrape within 7 ms of each other | 3,637 | 7 |

A world counts if it is wrong for even a millisecond, as between a marker and its scrape. Real vmagent pairs wrote to the old build and the new at once.
In two runs with kills and lost targets, the old build had three changes and two histograms wrong, for up to 14 s, and the new one none. Each of those changes had a marker 1 ms late.

**Failed attempts.**

- Joining the marker to the handover but leaving it at its own time left holes in 25 of the healthy worlds.
- Never moving a marker across another replica's value made 73 healthy worlds of replicas in step wrong, against 16.
- The store's model found two mistakes in 2,500 seeds. A series that had retired with an early marker was not reviewed when its successor came.
  And a lost bucket's added markers could lie further beyond its life than reads look.

**Cost.** A search of the kin covers 25 s more on each side. An unrelated beginning within a tenth of an interval of a marker now makes a handover.

**Tests.** `TestAMarkerOffItsScrapesTimeIsInTheHandover`, `TestAMarkerOffItsScrapesTimeLeavesOneSeriesInHistory` and the three `TestSkewedMarkers...`.

## Still open

- `Choose` still sees a marker at its own time. If another replica's scrape lies between the two, and the label changes just then, it can show other values.
  `TestKnownAScrapeBetweenAMarkerAndItsOwnCanHideAHandover` has such a world. Of 40,000 worlds with any phases, 4 of a label and 4 of a histogram are wrong too. They were not traced.
- A vmagent that is paused can stamp its next scrape with a time from before the pause. The label then seems to change, go back and change again.
  Over two pauses of about 10 s, 200 targets had two series or none 15 times, for up to 5 s. In some of those the test's target may have answered late. That is [now mended](../pairs-last-rows.md#a-label-that-changes), unless the replicas scrape in step.
  `TestAScrapeThatIsStampedBeforeAPauseLeavesOneSeries` has the times of one.
