# Dashboards' label filters took nodes past `--memory`

**Found by** a model that tested nodes near their series limit. With nodes of 256 MiB at 79%, 100 panels with Kubernetes' usual filters took them to 116 to 129%, and a new service's series got 503 for minutes.

**Cause.** Each metric's index copied the text of every label that a query named. Nothing counted the copies, or dropped them while they were in use. Tails and the indexes of selectors with no name had no bound in bytes either.

**Fix.** Columns point into the node's dictionary. All indexes and tails share [one budget that gives way](../what-can-be-rebuilt.md).

**Tests.** `TestIndexesAreSmallAndCountedAndGiveWayToSeries`, `TestReadsAreRightWhateverRoomIndexesHave` and `TestTailsTakeOnlyFreeRoomAndGiveItBack` in internal/store.
