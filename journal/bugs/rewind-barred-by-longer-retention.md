# A longer retention kept a cluster that was founded ahead from recovering

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** After `retention 45d`, writes still got 503 five minutes after the clock was set right.

**Cause.** The cluster's age was read off its floor, which an earlier retention had made.

**Fix.** The age is the time since the founding.

**Test.** `TestALongerRetentionLeavesAClusterYoung`.
