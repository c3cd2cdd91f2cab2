# A claim of room made a starting gateway panic

**Found by** the model that tried to break the changes to the quota.

**Cause.** [A fix](stale-ledger-doubles-quota.md) made each claim read the quotas' version. A peer's claim can come before the gateway has its copy of the registers.

**Fix.** Until then it answers with an error, and the peer stands in.

**Test.** `TestAGatewayThatIsStillStartingJudgesNoClaim`.
