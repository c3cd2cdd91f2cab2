# A full rollout lost part of its first scrape

Found by the model that tested tenants.

**Cause.** New series were added to the larger of two counts.

**Fix.** The room is worked out for active and for live series apart.

**Tests.** `TestAnEndMakesRoomAtOnce`
