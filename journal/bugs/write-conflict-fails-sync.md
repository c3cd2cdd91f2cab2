# `bucket sync` failed while S3 answered each new key with 409

**Found by** a model that tested strict object stores.

**How it showed.** If the first two conditional writes of each manifest key got `ConditionalRequestConflict`, `bucket sync` exited with 3 after 45 s. Nothing was lost.

**Cause.** Nothing repeated an upload after 409. A manifest's spare is tried once, so the node began another manifest, whose spare conflicted too.

**Fix.** A conditional write is repeated after 409, for about 3 s. A 409 never counts as "the key exists".

**Test.** `TestACreateThatConflictsIsRepeatedUntilItsOutcomeIsKnown`.
