# A member of the old release kept its connections after the upgrade was finalized

**Found by** a model that tested the operator's tools. Its script was not kept, so the fix is shown only by the test.

**How it showed.** A gateway of 0.4.0 went on serving after the cluster had risen to level 2 without it.

**Cause.** Levels were compared only in a connection's first frame.

**Fix.** Each side ends a connection at the first frame that arrives after the cluster's level has passed the peer's release. That costs two atomic loads a frame.

**Test.** `TestAnOpenConnectionEndsOnceTheLevelHasPassedItsPeer`.
