# One failed scrape of kube-state-metrics killed the nodes

**Found by** a model that tested pairs. One target had 160,000 series in eight metrics, and a few changed each minute.

**Cause.** A kin there is a whole metric. After one handover, all its series kept their events for 15 minutes, at several KB each.

**Fix.** [A large kin logs its scrapes](../pair-events.md), so it knows that a failed one is no handover, and its series share their lists. The peak is now 84% of `--memory`.

**Tests.** The cases of a large kin in `TestAPairStaysSmallAndCountedThroughTrouble`, and `TestALargeKinShowsWhatTheFunctionChooses` for the answers, in internal/store.
