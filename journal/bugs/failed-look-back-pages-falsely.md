# An outage that met a held-back alert's look back made it fire

**Found by** a model that tested the doubts that earlier tests had left. 11 of 200 alerts paged just after the outage, though the stored samples showed a lull.

**Cause.** The error of the query for a lull was dropped, so no lull was found.

**Fix.** The alert stays pending until a look succeeds or its replay fires it, for at most 5 minutes.

**Tests.** `TestAPendingAlertStaysPendingIfItsLookBackFails`.
