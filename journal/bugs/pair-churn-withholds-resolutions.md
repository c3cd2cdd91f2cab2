# A healthy pair's churn keeps resolutions from Alertmanager

**Found by** a model that tested the fixes of alerts. An alert still fired 145 s after its end. [The wait for takeovers](pair-takeover-resolves-alerts.md) had caused it.

**Cause.** Any removed or slow target passed for a takeover, so rules always lagged. A resolution was sent only while no evaluation was due, which was then never.

**Fix.** A scrape is missing only if its replica has brought no later one of that job, and the job's scrape duration is allowed for. Labels with few values tell pairs with equal names apart. Also, an evaluation that no owner could make yet holds back no resolution. A job that ends altogether still pauses rules once.

**Tests.** `TestRemovedTargetsAreNoTakeover`, `TestASlowJobIsNoTakeover`, `TestARuleThatAlwaysWaitsStillSendsItsResolutions` in internal/rules/ruler.
