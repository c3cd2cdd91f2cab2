# A scraped twin took over every counter that was equal in both

**Found by** the model that tested the second fixes for OTLP. It was a regression of [otlp-collector-restart-still-splits](otlp-collector-restart-still-splits.md).

**How it showed.** A second nameless host joined while both had no errors. It got the plain `errors_total`, and the first kept `requests_total`. Their ratio was 0 for 0.5, for as long as both ran.

**Cause.** A point with a new start and an unchanged count carried the series on, so the first host's next point was the one that overlapped.

**Fix.** That rule is undone. The bug that it had cured lasts five minutes.

**Test.** `TestACollectorsRestartKeepsATargetsCounts/a_twin_with_the_same_count`, which had expected the wrong split.
