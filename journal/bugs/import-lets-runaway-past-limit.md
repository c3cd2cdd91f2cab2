# An import took a runaway metric past the series limit, and other jobs were refused for good

**Found by** the model that tested the changes to loads and to the series limit. It was a regression of [restore-refuses-live-series](restore-refuses-live-series.md).

**How it showed.** The limit held a live metric of 63,000 series at 44,739. A snapshot of its Prometheus let all of it in, remote write kept it alive, and every new job got 400.

**Causes.** All of a load's series counted as history, although some had not ended. And a series that is in memory is stored unasked, so one metric that came back could use up everybody's reserve.

**Fix.** A loaded series with a sample of the last five minutes must fit like any new one. What a group has beyond its part of the reserve is not held against the others.

**Tests.** `TestALoadOfSeriesThatHaveNotEndedKeepsToTheLimit` and `TestSeriesThatComeBackBeyondTheLimitLeaveRoomForOthers`. Each fails without its half.

**Cost.** Series that had ended can still come back beyond the limit, within the bound of twice the limit.
