# An alert lapses after four minutes of downtime

**Found by** the model that tested rules. It took a restart of Alertmanager in an outage.

**Cause.** A gateway that could not save gave every alert the short term.

**Fix.** The term is chosen for each alert, by whether the saved state has it as firing.

**Tests.** `TestASavedAlertIsHeldForAnHourAlsoInAnOutage`.
