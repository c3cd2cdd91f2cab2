# Series that ended with no marker hold up a recording rule

**Open.** 0.5.0 does the same, to within a second in the simulation. Mixed releases play no part. The wait ends, and the rule then makes up every evaluation.

**Found by** the model that [tested the roll](../store-and-spares-checked.md). `sum(sum_over_time(k0[10s]))` stood still from a stop of everything until the run's end, six minutes later.

**Cause.** The recorder writes series of one sample, with no stale marker. Its record has 41 series of `k0` that were live at the stop, of which 20 went on. Two and a half minutes later it had 82, of which 19 went on.
Writes stalled for 30 s, and then for 4 to 11 s nine more times, at most a minute apart. Three things add up:

1. `checkMost` takes "most series are silent" for a sender that is behind. The manual gives up a backlog that has not begun to come, but this check only counts. So one healthy series with a sample from the outage makes all the others' backlog pass for begun, and the rule waits for twice the outage's length.
2. Outages that follow each other closely are one `Hold`, and its length included the calm between them. That was [mended later](dropped-series-stall-recording.md), and the figures below are from before.
3. `AwaitedUntil` is one time for the whole rule. Each new outage moves it, and so does a stray late sample that passes for a backlog gaining ground. Until then, every outage that the rule has not got past counts again, even one that was due long ago.

The logs have only the first failure of a run, so the shares of these three come from the simulation. It had one live series, a new series of one sample every 20 s, and in some runs a late sample every 5 s.

| outages | the wait ends, after the last |
|---|---|
| eight, with no series that end | within 30 s of each |
| one of 30 s | in 60 to 90 s |
| 30 s and seven of 10 s, 15 s apart | in about 7 minutes |
| the same, 50 s apart, with late samples | in about 7 minutes, when the rule is over 15 minutes behind |
| the record's nine of 5 s or more | before the last, when the rule is about 4 minutes behind |
| the same, with late samples | in 162 s, when the rule is 8 minutes behind |

The recorder stopped looking about 40 s after its last stalled write, which was too soon.

**What was tried.** The first guess was that repairs make the wait needless from level 3. They mend the recorded samples, but an alert that reads those has paged by then.

| rule | gain | why not |
|---|---|---|
| once a backlog is overdue, only a series whose own backlog has begun holds a recording rule | With no late samples, 7 minutes become 2. | Three of four series came 3 minutes after an outage of 2 minutes. `n < 4` paged in all four variants, against none. The manual allows that, but it would be a new false page. |
| then, count only series with a sample in the 75 s before the outage | 7 minutes become 5.5. | The same false page, for a job that is scraped every 2 minutes. |
| no `AwaitedUntil` | With the record's outages the rule is about 3 minutes behind, even with late samples. | A backlog at 1.25 times the usual rate paged an alert with `for: 1m`, against none. |
| the first rule, but only after twice the outage's length | No new page in those cases. It ends the wait in the record's outages, if each late sample is of a new series. | The rule is still 4 minutes behind, and nothing changes if late samples are of older series, as the recorder's are. It would be one more guess. |

A real fix lets the recording rule go on, and has alerts treat its samples as unconfirmed until the senders are due.

**Not traced.** That slow backlog came in bursts, 20 s apart. With no change at all, it paged `n < 4` twice if the alert had no `for` and the window was 20 s.

**Test.** `TestKnownSeriesThatEndedWithNoMarkerHoldUpARecordingRule` shows the first two causes, that the wait ends, and that no evaluation is lost.
