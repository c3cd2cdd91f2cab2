# New series got 400 after a restore

Found by the model that tested the tools.

**Cause.** Loaded history counted among the live series.

**Fix.** It no longer counts, and a sender that takes such a series up must ask for room.

**Tests.** `TestRestoredHistoryTakesNoQuota`
