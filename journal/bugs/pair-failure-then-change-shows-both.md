# A label change just after a failed scrape showed both series

**Found by** the model that tested the changes to pairs.

**How it showed.** a fails at 135 s and sends its marker. b has the old series at 144 s. a has the new one at 150 s, and b at 159 s. Both showed from 150 to 159 s, and joins over that time got 422 for good.
A restart of a in place of the failure did the same.

**Cause.** [A marker was replaced](pair-label-change-breaks-joins.md) only at its own time, and a has none at 150 s.

**Fix.** If the better replicas have had no sample of the old series since the standby's last value, the standby's replaced marker is also shown where a better replica began the successor. A healthy pair never asks that.

**Still open.** Both series show until b's scrape has come. Until then the samples are those of a target that has gained a series, while a's sample of the old one is in a later request.

**Tests.** `TestAChangeJustAfterAFaultLeavesOneSeriesInHistory`, `TestKnownAChangeJustAfterAFaultShowsBothSeriesUntilTheOthersScrape`.
