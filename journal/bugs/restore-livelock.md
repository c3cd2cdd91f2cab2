# A restore at the series limit could stop for good

**Found by** the model that tested the operator's tools.

**How it showed.** A restore of 240,000 short series into very small nodes stuck at 91,465, retrying.

**Cause.** Eight requests were each stored in part and sent again whole. That kept their stored series from retiring, and those filled the room.

**Fix.** A request that meets the limit is sent in halves, down to one series, which waits. What is stored is then no longer written, and retires.

**Cost.** About 30 more requests each time that a lane meets the limit. **Test.** `TestARestoreGetsThroughLessRoomThanOneRequestNeeds`.
