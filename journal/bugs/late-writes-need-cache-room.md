# Late writes needed room in the cache

**Found by** a model that tested the bucket.

**How it showed.** Each try got 503 after 15 s, and four tries downloaded one part about 1,090 times.

**Cause.** A write asks for a part and is sent again, and then looked only in the cache, which may decline any part.

**Fix.** Parts that writes have asked for are also held in memory: about 64 MiB at most, until 30 s after the last one came.

**Test.** `TestALateWriteNeedsNoRoomInTheCache`.
