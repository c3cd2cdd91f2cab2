# A library's old version whose exports all came late kept its `_sum` and buckets

**Found by** the model that tested the fixes to OTLP's versions. 0.6.0 has it too.

**How it showed.** The new version's exports were stored before any of the old one's. `sum(latency_count)` was then right, but `_sum` and the buckets counted both versions for five minutes. With no `instance`, counters mostly did too.

**Cause.** A shard ended a late series only if it also had the successor, and that one's start time, which only a point's lead keeps.

**Fix.** The shard that has the successor's lead tells the gateway that the point is overtaken. The gateway reads both versions, and ends all series of the point at the successor's first sample, unless the old version goes on.

**Cost.** One read and one more write for such an export.

**Test.** `TestAnOldVersionWhoseExportsAllComeLateEndsInEverySeries`.

**Still open.** Of 180 upgrades whose exports came in various orders through two gateways, one is still wrong, as it was before. The new version's first export came last, to a gateway that knew its series and had
not seen the old one, so that asked for no end. Both then count until the new version's next export. Asking at every export of a young process would mend it, at a cost to each restart. That was not tried.
`TestKnownANewVersionsFirstExportThatComesLastEndsNothing` shows it.
