# A deletion got 503 for other senders' writes of other series

**Found by** the model that kept the record of requests: 111 of 2,221 such writes failed in 10 deletions. It was a regression of [abandoned-write-undoes-delete](abandoned-write-undoes-delete.md).

**Cause.** Requests share an entry, and one that might not pass the deletion failed them all.

**Fix.** Each request of such an entry is sent again in a round of its own, under the fences that it began with. In the script none of 4,484 failed.

**Test.** `TestAWriteThatADeletionBarsFailsNoOtherInItsRound` in internal/write/host.

**Cost.** One more round for each of those requests.
