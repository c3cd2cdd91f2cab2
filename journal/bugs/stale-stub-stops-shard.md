# A primary with a stale stub never saved again

**Found by** a model that tested the bucket.

**How it showed.** Every `sync` failed with "the bucket lacks", although the bucket was sound.

**Cause.** The node gave up a file whose object had been collected only after a later manifest. As the primary it had to write that manifest, and its saves failed on that file.

**Fix.** Any replica [rebuilds](lost-object-not-saved-from-replica.md) such a file from the head's objects.

**Test.** `TestAPrimaryWithAStaleStubRebuildsItFromTheBucket`.
