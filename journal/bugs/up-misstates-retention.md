# `up` printed its flag, not the cluster's retention

**Found by** the model that tested the operator's tools.

**How it showed.** After `tidemark retention 7d`, the same `up --retention 30d` said that samples are kept for 30 days.

**Cause.** It printed the greater of the flag and the map's retention, in case the gateway had not yet heard of a raise.

**Fix.** `up` is ready once the gateway's map shows this flag on a controller. It then prints the map's retention, and says why the flag had no effect.

**Test.** `TestUpSaysTheRetentionThatTheClusterHas`. A start with a new flag waits for one more change of the map.
