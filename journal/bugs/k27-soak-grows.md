# The soak's disk and memory grew in its second half

**Found by** an earlier model's runs of the soak, one of which failed on disk. [Those runs](../soak.md) blamed the period of checkpoints.

**How it showed.** At 677e0cd, on a shared machine, the six periods had 449, 526, 503, 593, 503 and 618 MB on disk. That is 23% more in the last than in the third, where 25% fails.

**Cause of the disk's.** I listed the files each minute. Segments alone swung, between 250 and 490 MB, every 20 minutes. Compaction was meant to keep a file to an eighth of the retention, but always allowed two hours.
With a retention of 20 minutes, all shards merged 21 minutes into one file together, and a file is deleted whole. It was a swing and no leak, and needs a retention under 16 hours.

**Fix.** The two hours are capped at an eighth of the retention. A short retention has more files for it.

**Cause of the memory's.** It follows the size of the plan, which rose from 185 summaries to 482 and fell to 272 in the last minutes. The spared node had 326, 349, 343 and 342 MB in the last four periods, and two heap
profiles of it, 20 minutes apart, showed no one thing growing. Unused summaries go late when a leader and a gateway both change every few minutes, as [was chosen](../soak.md#the-cure). That was left as it is.

**Test.** `TestAShortRetentionKeepsLittleExpiredData`.
