# Passing a limit ends ALERTS

**Found by** the model that tested use in the field. An alert that those series muted fired.

**Cause.** The failed evaluation wrote stale markers.

**Fix.** It writes nothing, and the next result ends the series. An older test asserted the wrong behaviour, and now asserts Prometheus'.

**Tests.** `TestTheSeriesOfClearedAlertsEndWithTheNextResult`.
