# A grouped `topk` answered the one k that Prometheus refuses

**Found by** the model that tested [the fix for a large k](topk-large-k-fills-gateway.md), which caused it.

**How it showed.** k = 9223372036854774784 got 200, and 422 from Prometheus.

**Cause.** The engine's bound is one float below the one that the fix used.

**Fix.** From 2^62 on, the engine decides.

**Test.** A case of `TestALargeKTakesNoRoomInSmallGroups`.
