# A restore at the series limit got a live sender's new series refused

**Found by** the model that tested the operator's tools for the third time. 0.2.0 has it too.

**How it showed.** While a fresh backup of 160,000 ended series was restored into nodes with a limit of 55,924, about 15 of a small sender's 17 requests got 400.

**Cause.** Only samples over three hours old counted as history, so the newer part of a load took the node to twice its limit, and used up the reserve of its metrics.

**Fix.** An entry says which samples are a load's, and those count as history from five minutes on. Several primaries can still let in more than one and a half times the limit together.
A sender that lacks room only for that gets 503.

**Tests.** `TestALoadOfRecentSamplesWaitsAndLeavesRoomForASender` and `TestASenderWaitsForALoadThatHasOvershot`.

**Cost.** A load of recent samples waits for room sooner.
