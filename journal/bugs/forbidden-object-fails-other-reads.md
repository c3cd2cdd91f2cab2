# One forbidden object failed reads of others

**Found by** a model that tested the bucket.

**How it showed.** 4 to 6 of 20 queries of another tenant got 503 with that object's error.

**Cause.** Any error but a missing or damaged object began an outage of the whole bucket, in which most reads fail at once.

**Fix.** A refusal (400 or 403) begins no outage. Any other failure holds only for its object, until a second object fails too.

**Test.** `TestObjectsThatFailDoNotFailReadsOfOthers` and `TestAnArchivedObjectIsRefusedAndNotMissing`.
The first once failed to remove its folder. By the code, a download could begin a file of the cache after the store had closed, so closing now ends the cache.
