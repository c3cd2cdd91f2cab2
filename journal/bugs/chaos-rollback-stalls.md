# The test that rolls every disk back stalled once

**Found by** a second run of all tests on the same commit.

**How it showed.** `TestRealProcesses` had not ended after five minutes, where it takes one. 52 shards were waiting for a member that is whole.

**Cause,** from the logs and the code, not reproduced. The disks were copied one after another while the other members ran. Shards [wait for an operator](staggered-snapshots-never-start.md) if their copies are of different moments.

**Fix.** The test stops all members before the copies are made. Its assertions are unchanged, and so are the faults of a single old disk and of the controllers'.
