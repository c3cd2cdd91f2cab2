# Some repeated queries got no summary, with the budget empty

**Found by** the model that tested the core. Each took the exact path 12 times of 12.

| query | cause | fix |
|---|---|---|
| a range that slides by whole seconds, at a step of 1.05 s | Misses were counted by their phase's fraction of a second, and one client has 20 of those. | All the phases that whole seconds reach count together (`demand.SamePhase`). |
| a range with a subquery that reaches its tenant's retention | It was not cut at the floor, since a subquery also runs between its windows. | The first piece takes one more step, as a slice does. |
| an instant that reaches it | A read of a summary could have no floor. | A summary evaluates an instant from its members' samples anyway, and now does so above the floor. It uses no stored step, plateau or sketch then. Reads have floors only at level 2. |

**Tests.** `TestWholeSecondsCountTogetherAtAnyMultipleOf50Milliseconds` and `TestSummariesAnswerInstantsAndSubqueriesThatReachATenantsRetention`.

**Still open.** A leaf of several steps that reaches the floor has no summary where the query cannot be cut, as in an instant's subquery, or if every step reaches it. Those steps change whenever the floor moves. No fix was tried. `TestKnownStepsThatAllReachATenantsRetentionAreNotServed`.
