# A brief firing stands for a long one that was missed

**Found by** the model that tested clients. A sender's gateway was down from 0 to 44 s, and its alert held from 3 to 39 s and from 42 to 47 s. With Alertmanager's default `group_wait`, nothing paged. 0.4.0 does the same.

**Cause.** A missed firing is not sent if another began within 15 s of its end, however short that turns out.

**An attempt failed.** It counted the other only if it had lasted nearly as long. The finder's script still showed the bug, probably since the other still fires when that is decided. And firings that had been held back were then sent twice.

**Fix.** A missed firing is left out only if it overlaps one that was sent. If the alert fires again meanwhile, the missed one keeps its length, up to a minute, where it used to get 3 s.

**Test.** `TestABriefFiringDoesNotStandForALongOneThatWasMissed`.
