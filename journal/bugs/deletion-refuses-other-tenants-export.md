# One tenant's deletion gave 503 to another's OTLP exports

**Found by** a model that checked a record of requests under faults.

**How it showed.** With one node paused, up to 15 of 60 exports got 503, if their tenant had lately changed its promoted attributes.

**Cause.** A write passes a deletion that selects none of its series. A request to end a renamed series has no ref, so the primary could not tell the entry's series, and gave up.

**Fix.** Such requests are left out of that question. An end marks only samples that are still stored, so it can undo no deletion.

**Test.** `TestADeletionOfOtherSeriesPassesAnExportThatEndsARenamedOne`, which forces the order.
