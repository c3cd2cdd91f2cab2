# The rules' state gained fields that 0.4.0 drops

**Found by** the model that added them, by reading.

**Cause.** 0.4.0 skips unknown JSON members, and saves the state without them. Without `decided`, `closing` and `text` it only behaves as it always did, so those need no level. Without `lingering`, nothing ended the `ALERTS` series that a `limit` had cleared.

**Fix.** Until the upgrade is finalized, those series get their stale markers at once, as in 0.4.0.

**Tests.** `TestBeforeAnUpgradeIsFinalizedALimitLeavesNoSeriesOpen` and `TestAStateHoldsWithoutItsSavedResult` in internal/rules/ruler. Two real gateways were also killed and restarted as 0.4.0 and as this build in turn, eight times: none of 1,060 samples was wrong, and no alert was resolved.

**Between gateways.** A model that read the changes found that replies had `holding` and `alert_bytes` at level 1 too. They now need level 2, so until then each gateway budgets only its own alerts. `TestAGatewayTellsOfSendersOnlyOnceTheUpgradeIsFinalized` shows it.
