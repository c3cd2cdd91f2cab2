# `bucket sync` passed a copied bucket that it had not checked

**Found by** the model that tested the operator's tools. 0.4.0 has it too.

**How it showed.** A bucket was moved as the manual says, the sync succeeded, and the former bucket was removed. 7,200 old samples were gone. The copy had lacked an object while its listing was throttled, or had one of the right size with wrong bytes.

**Cause.** A sync waited only for a manifest. A failed listing was merely logged, and nothing read the copy, although samples had left the nodes on the word of the other bucket.

**Fix.** A shard counts for a sync only once a listing that began after the request has succeeded. If the cluster has former buckets, every object of the head must also have been read back from this one.
A damaged one is saved again from the former bucket, and read back in turn. Manifests record the URL, so a restart does not repeat it.

**What went wrong.** The first version passed a test with one node, and the original case still got 503. Backups had the damaged copy's key in memory. A read that meets damage now lists the keys again, and tries once more.

**Cost.** The first sync after a move reads the whole bucket once. A sync fails if listings do for 45 s.

**Tests.** `TestASyncWaitsUntilTheObjectsHaveBeenListed` and `TestASyncMendsTheDamageOfACopiedBucket`.
