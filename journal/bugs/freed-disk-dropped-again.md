# A node was dropped again 6 s after its full disk had been freed

**Found by** the model that kept the record of requests, once.

**How it showed.** On a disk of 200 MiB that another program filled for 20 s or more under load, the node rejoined 5 s after the room returned, and was out again a second later for 5 to 7 s. That was 6 of 12 fills. On 600 MiB it was none of 15.

**Cause.** A checkpoint that fails is not tried again for 10 s, and counts as failing for 15 s. The node caught up within that time, which took its log past twice its limit. So it asked to be left out for failures that were over.

**Fix.** When a disk that was short of room has it again, those failures are forgotten and the checkpoints are tried at once. After that it was 0 of 12.

**Test.** `TestCheckpointsThatFailedOnAFullDiskAreForgottenOnceItHasRoom` in internal/write/host, which fails without it. No cost.
