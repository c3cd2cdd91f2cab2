# A pair took missed scrapes for a longer interval, and the reverse

**Found by** the model that checked the strictness of tests, which took each excuse out of the model of senders.

**How it showed.** After a raised interval the first scrapes were stored from both replicas. After both had missed several, a sample was left out with none near it.

**Cause.** The two look the same until later scrapes have come.

**Fix, in part.** Samples after such a hole stay tentative, and are judged by the gaps that follow them in the queue. The model now checks the end result with no excuse, except in worlds whose series retire.
Without the excuses 71 of the first 2,000 worlds failed these checks before, and 16 with the first version of the fix, 15 of them with retirement. That version also judged the last samples before the change by the longer interval, and so kept a refuted marker.

**Still open.** `TestKnownTheIntervalIsMisjudged`. In a backlog of over four scrapes the queue is not waited for. Of 2,000 worlds, 5 without retirement fail too, and were not mended.

**Cost.** Tentative samples for up to twelve samples after such a hole.
