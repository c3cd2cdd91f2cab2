# A pair showed neither series if a label changed while the preferred replica restarted

**Found by** the model that tested the changes to pairs.

**How it showed.** a misses its scrape at 150 s and sends no marker. b sees the change at 152 s. `absent(build_info)` was 1 from 152 to 164 s, for good.

**Cause.** [The fix for changed labels](pair-label-change-breaks-joins.md) ended the old series at b's marker. But b's first sample of the new series yields to a's, if that comes within an interval.

**Fix.** The old series ends where its first successor is first shown: at the better replica's beginning, if there is one within an interval. A beginning therefore reviews the markers of the 260 s before it too.

The model, with restarts added and at 150 seeds, then showed two older faults. After a deletion had uncovered a stream's stale marker, its next sample did not count as a beginning (seed 111).
And a read searched both a kin series in memory and its outdated listing in a file (seed 106). Both are fixed, and 600 seeds pass.

**Cost.** Not measured. A new series walks the kin that changed in the last 260 s, and a search stops early only at a successor that shows at once.

**What that left.** A waiting marker is due an interval and 15 s after the silent replica's last sample. At intervals over 15 s that can be before the better replica's beginning, and the hole between them remains, as in 0.4.0: 45 s at an interval of a minute.
The marker cannot be put off, since its time decides when the series retires, and 0.4.0 must agree on that. Showing b's first sample instead needs the new series to ask its kin for waiting markers, and every marker to review beginnings. [The rule for handovers](../pair-handovers.md) puts the marker off after all.

**Tests.** The restarts in `TestAChangedLabelNeverShowsBothSeries`, `TestSeriesThatReplaceEachOtherOverRestartsShowWhatTheFunctionChooses`, `TestARestartOverAChangedLabelLeavesNoHoleAtLongIntervals`.
