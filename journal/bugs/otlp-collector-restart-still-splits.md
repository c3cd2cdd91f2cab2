# A collector's restart still set a lone target's counters apart

**Found by** the model that tested [the first fix](otlp-collector-restart-splits-counters.md).

**How it showed.** With the strategy `start_time_metric`, a target restarted and later its collector did. `sum(logins_total)` was 2000 for 1000,
if the count had not fallen, or if a scrape had failed since.

**Cause.** The collector's requests were captured. It changes a series' start only when the count falls, so a constant count keeps the old process's.
It takes a stale marker for a fall, and keeps the start 1 ms before the marker afterwards. After its own restart it gives the true start, which overlaps either.

**Fix.** A start 1 ms before a stale marker that the series has is known for a guess too. That does not hold once a process has been turned away from the series: before, a twin whose count overtook came back into it.

**Test.** `TestACollectorsRestartKeepsATargetsCounts`. Six of its first nine cases failed before; three of those changed with the part that was undone.

**Still open.** A count that did not fall at the target's restart: `TestKnownACollectorsRestartSplitsACountThatNeverFell`.
As (start, time, count) it is (1, 10, 0), (1, 20, 1), (1, 30, 2), (15, 40, 3). A second host with no name, whose target began at 15 and whose collector began at 40, gives that series the same points, and must be set apart.

**Undone.** Letting a scraped point with a new start and an unchanged count carry the series on. [A twin then took the idle counters](otlp-twin-takes-idle-counters.md).

**Options weighed, and not built.** Letting any higher count carry on would put the difference of two twins' counts into a rate. Letting an SDK's equal count carry on would merge
short jobs that each report 1. `process_start_time_seconds` names the process, but a collector's batches can part it from the counts, which would then have two starts by turns.

**Cost.** A series that has a twin no longer takes a corrected start.
