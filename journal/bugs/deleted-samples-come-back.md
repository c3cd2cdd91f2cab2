# Deleted samples came back after a link had stalled

**Found by** the model that tested the operator's tools, and by the one that tested the record of requests (as deleted-samples-return).

**How it showed.** A write was acknowledged by a detour while its first frame sat in a stalled connection. A deletion succeeded, the link healed, and 21 of 200 samples were back.

**Cause.** Two copies of an entry count once only while no deletion lies between them.

**Fix.** The fence of [failed-delete-strikes-later](failed-delete-strikes-later.md). A round merges requests, so an entry gets a new fence only if all the requests in it are still within their deadlines; otherwise the rest get 503. A request that ran out of patience before its round began, as in a paused gateway, is not sent.

**Test.** `TestALateCopyOfAWriteBringsNoDeletedSampleBack` in internal/write/host, and `TestSamplesOfARequestThatIsOverPassNoFence` in internal/write/route.

**Attempts and guesses.** Numbering each gateway's frames was not built: it needs state for every gateway in every shard, and does nothing for a failed deletion. A request that a paused gateway has not read yet is beyond any fence, since it begins when it is read.

**Cost.** As there.
