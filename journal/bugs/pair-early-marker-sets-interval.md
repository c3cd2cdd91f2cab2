# An early stale marker was taken for a retired series' interval

**Found by** the model that tested the fixes for pairs. [One of them](pair-backlog-doubles-lone-sample.md) caused it.

**How it showed.** A marker came a second after a series' only sample, as vmagent's can. When a pair scraped the series again, one scrape was stored from both in 100 of 100 series.

**Cause.** The marker's distance became the usual interval, which outweighed the gaps that followed.

**Fix.** It judges only a sample from before the marker, and only while no replica has shown a gap. It is not kept.

**Test.** `TestAnEarlyMarkerOfARetiredSeriesIsNotItsInterval` in internal/store.

**Cost.** One read for such a sample.
