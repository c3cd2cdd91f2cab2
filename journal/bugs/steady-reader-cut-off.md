# A client that read a large answer steadily was cut off as stalled

**Found by** a model that tested the fixes for stalled clients, which had caused it.

**How it showed.** A client that read 400 KB a second lost its answer after 4 MB when one other large graph was asked for, and one that read 32 KB a second on an idle gateway.

**Cause.** Progress is judged by how long one write blocks. Linux takes up to 4 MB, and wakes the writer only when a third of that has gone.

**Fix.** The HTTP port sets `TCP_NOTSENT_LOWAT` to 128 KiB, so a write returns once the client has taken about as much.

**Test.** `TestAWriteReturnsSoonAfterTheClientHasReadAsMuch`.

**Cost.** More wake-ups for a large answer, which was not timed. Progress is still seen only a part at a time, and a part is 128 to about 300 KB.
