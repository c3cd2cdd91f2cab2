# `decommission` said that a node had left while it held all its shards

**Found by** the model that tested the operator's tools, when a poll reached a gateway that had no map yet.

**Cause.** A member that was missing from any reply counted as gone.

**Fix.** Only a leader's reply counts, of the same cluster and with a map no older than the first.

**Test.** `TestOnlyACurrentReplyEndsADecommission`. The stand-in gateway of an older test answered `{}` for "has left", which is this bug, and now names a leader. No cost.
