# A restore undid a raised retention

**Found by** a model that tested the operator's tools. Its script was not kept.

**How it showed.** After a restore from the bucket, the cluster had the shorter retention of the saved one.

**Cause.** `Map.Inherit` kept a longer retention only if a controller's flag asked for it, and not if a command had.

**Fix.** It keeps any longer retention that is not the default.

**Test.** `TestARestoreKeepsALongerRetentionThatACommandHasSet`.
