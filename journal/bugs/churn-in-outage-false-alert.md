# One ended series freezes a rule's alerts

**Found by** the model that tested rules. A pending alert fired falsely after an outage.

**Cause.** Any silent series excused every alert, even with a stale marker.

**Fix.** A marker ends a series, and a silent series excuses only the alerts whose labels it has. If the query changes labels, joins on some or reads other rules, it still excuses all.

**Tests.** `TestAnAlertFollowsItsOwnSamplesWhenAnotherSeriesEndsInAnOutage`.
