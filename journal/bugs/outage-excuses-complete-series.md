# A short outage keeps alerts whose series lack no sample

**Found by** a model that tested the fixes of alerts. 11 of 12 alerts fired falsely.

**Cause.** A series lacked samples if it had none in the later half of the outage, which can be less than its interval.

**Fix.** It lacks none until its next sample is due, going by the two minutes before the outage. A selector of several metrics is judged as before, since PromQL drops the names that tell their series apart.

**Tests.** `TestAnOutageExcusesNoAlertWhoseSeriesLacksNoSample` in internal/rules/ruler.
