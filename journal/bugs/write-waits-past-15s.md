# A write waited 24 s for its 503

**Found by** the model that tested the record of requests.

**How it showed.** While shard 0 was out, a write of a new instance waited behind another write's news, past its own 15 s.

**Cause.** The first request of a bulletin sent it, under its own deadline, and the others waited for that with none of theirs.

**Fix.** A bulletin is sent by its own goroutine, under the latest deadline of its requests, and each request waits until its own.

**Test.** `TestEachWriteWaitsForItsNewsUntilItsOwnDeadline`, in internal/write/route.

**Attempts and guesses.** With a mutex between bulletins the test hung, as a simulated clock does not move while a goroutine waits for one. Each bulletin waits on a channel of the one before.

**Cost.** A goroutine for each bulletin.
