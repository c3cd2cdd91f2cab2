# A pair showed a changed label's old and new series together

**Found by** the model that tested senders.

**How it showed.** Joins got 422 until both replicas had scraped the change. If one had just died, range queries over that time failed for good.

**Cause.** The old series' marker waited for the other replica, and the new series showed at once. No rule within one series can fix that.
In both of these histories, the old series has a's samples up to 300 s, a's marker at 315 s, and b's samples up to 307 s.

| history | at 316 s the old series must |
|---|---|
| the label changed | have ended |
| a's scrape failed | go on, since b's succeed |

**Wrong guess.** We thought that only the target's `up` tells them apart, which is mostly on another shard. But the new series does too, and placement puts it on the old one's shard.

**Fix.** Series with equal name, `job`, `instance` and `pod` are **kin**. A replica's marker is **replaced** if that replica begins a kin series at the marker's time.

- A replaced marker that is waiting is shown at its own time too. The delayed marker stays, since a series' newest time decides when it retires, and 0.4.0 must agree on that.
- A standby's series of one scrape is hidden if it is replaced by one that a better replica began in between. A starting pod's `kube_pod_info` is such a case.

The choice is still a function of the stored samples. A choice looks for beginnings among the kin, and an entry that may have added or removed a beginning looks for markers among them.

**Options that lost.**

| option | why not |
|---|---|
| The gateway tags a marker that shares a request with a new series | Answers would depend on how the sender cut its batches. |
| Hold the new series back | Its first sample looks like that of a series which only one replica has, and that must be shown. |
| Believe a marker if any kin has a value at its time | Every steady append would have to look for waiting markers. |
| Choose all kin together, as a histogram's buckets are | One source can have a million series of a metric. |
| Choose again for the kin when a beginning comes late | Copies differ in their turns, and a choice can move a series' newest time. So the marker's millisecond is left to reads. |

**The promises' wording.** "A series that only one replica has is shown from it, unless it lasted for one scrape and the preferred replica saw its successor first."
"A pair's series leaves answers once every replica has marked it stale, or one has replaced it, or else an interval and 15 s after the silent one's last sample."

**Cost.** A live series with replicas takes about 100 bytes more, and each of a standby's samples one more check. On a busy machine, one run of `BenchmarkPairs` applied a healthy pair's sample in 243 ns, against 187.
When 50,000 series of one source are replaced at once, in requests of 500, the new ones take 3.0 s against 0.5. They took 24 s until each live series listed its waiting markers.
A restart or a postponed choice drops that list, and the slower way then serves.
An entry with a new series or a late sample of a pair walks the kin that have changed since. If two replicas get different series from one address, as behind a load balancer,
a series that one of them replaces is blank until the other's next scrape.

**Tests.** `TestAChangedLabelNeverShowsBothSeries` and `TestAValueThatOnlyTheStandbySawIsNotShownBesideTheNext` fail without the fix. `TestSeriesThatReplaceEachOtherShowWhatTheFunctionChooses` is the model.

**Replaced** by [one rule for handovers](../pair-handovers.md). That also mends a value which lasts less than an interval: `TestALabelThatChangesTwiceInAnIntervalShowsOneSeries`.

**Still open.**

| case | why | test |
|---|---|---|
| The two series are on different shards: they have neither `instance` nor `pod`, or a widening or the layout of 0.3.0 divides their source by all labels. | A shard's summaries and cached turns hear only of its own log. [Two attempts](pair-change-across-shards.md) failed. | `TestKnownAChangedLabelWithNoInstanceShowsBothSeries` |
