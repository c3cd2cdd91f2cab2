# A pair's changed label shows both series if they are on different shards

**Found by** the model that wrote [the first fix for changed labels](pair-label-change-breaks-joins.md). It is open.

**How it shows.** Series with neither `instance` nor `pod`, and those of a source that is divided by all labels, have their kin on other shards. [Handovers](../pair-handovers.md) then go unseen.
For a healthy pair, both series show until each replica has scraped, and history is right. Beside a fault, both or neither can stay in history.

**Attempts.** Each ran on the 4,000 worlds of the model in internal/store/dedup/kin_test.go, with one change and no handovers.

| | a healthy pair, at the present | one replica has faults, in history | what it breaks |
|---|---|---|---|
| today | 3,999 wrong | 730 | |
| Believe the preferred replica's marker at once, and hide a standby's first sample until its second | 0 | 578 | Each failed scrape of the preferred replica blanks its series (`TestOneReplicasFailureNeverBlanksASeries`), and a standby's only sample is never shown (`TestOneReplicaIsShownWhole`). |

We also placed series with no source by their name and job alone, which puts such kin together. All 32,000 series of `TestAShapeSpreadsEvenly` then fell in one cell of 32, so no widening could relieve that shard.
It changes the placement of stored series too, and does nothing for a divided source.

**No shard can decide alone.** The old series' shard has the same log in both of these: a's samples up to 300 s and its marker at 315 s, and b's up to 307 s.

| history | at 316 s the old series must |
|---|---|
| the label changed | have ended |
| a's scrape failed | go on |

The new series' shard cannot wait instead. Its one sample is also that of a series which only a has.

**Not tried.** Shards could exchange their `dedup.Event`s. A write would have to wait for that, or answers would depend on more than the acknowledged samples. Deletions, moves and backups would have to follow those copies.

**Test.** `TestKnownAChangedLabelWithNoInstanceShowsBothSeries`.
