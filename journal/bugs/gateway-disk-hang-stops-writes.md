# A gateway whose disk hung refused all writes after the next change of primary

**Found by** the model that tested disks. The gateway stayed ready, and sent its writes to a node that had stopped.

It never saw the new map, because the save hung. [hung-disk-doubles-the-wait](hung-disk-doubles-the-wait.md) has the fix and the test.

**Test.** `TestASaveThatHangsHoldsUpNoMap`.
