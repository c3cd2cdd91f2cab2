# A lost object was not saved again from a replica

**Found by** a model that followed up leads about the bucket.

**How it showed.** A replica in sync had all 4,800 samples, but `bucket sync` failed and every query of them got 503.

**Cause.** Only the primary saves, and it had just a stub.

**Fix.** From feature level 2, the primary borrows a snapshot from a replica that does not need the object. Whatever that has beyond the primary's sound files is what was lost. The primary makes local files of it and saves them, and the other replicas rebuild theirs from the bucket.

**Not chosen.** The replica cannot upload the same object, which has random bytes and was cut from other files. Marking the primary's copy as damaged could make it copy the same stub from the third replica.

**Test.** `TestALostObjectIsSavedAgainFromAReplica`, `TestRebuiltFilesMatchTheModel`, and on a cluster `TestALostObjectIsSavedAgainFromTheReplicaThatHasItsSamples`.
