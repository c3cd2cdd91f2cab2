# Saving failed with a server that lists keys in no order

**Found by** a model that followed up leads about the bucket.

**How it showed.** `bucket sync` exited with 3 and blamed another node.

**Cause.** The last key of a listing was taken for the head. Only the folder's store sorted its listings.

**Fix.** The S3 store sorts them too.

**Test.** `TestAListingIsInOrderWhateverTheServerSends`.
