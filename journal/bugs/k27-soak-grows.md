# The soak's disk and memory grew in its second half

**Found by** an earlier model's runs of the soak, one of which failed on disk. [Those runs](../soak.md) blamed the period of checkpoints.

**How it showed.** At 677e0cd, on a shared machine, the six periods had 449, 526, 503, 593, 503 and 618 MB on disk. That is 23% more in the last than in the third, where 25% fails.

**Cause of the disk's.** I listed the files each minute. Segments alone swung, between 250 and 490 MB, every 20 minutes. Compaction was meant to keep a file to an eighth of the retention, but always allowed two hours.
With a retention of 20 minutes, all shards merged 21 minutes into one file together, and a file is deleted whole. It was a swing and no leak, and needs a retention under 16 hours.

**Fix.** The two hours are capped at an eighth of the retention. A short retention has more files for it.

**The memory's is still open.** I first thought that it follows the size of the plan, which rose from 185 summaries to 482 and fell to 272 in the last minutes. The spared node had 326, 349, 343 and 342 MB in the last four periods, and two heap
profiles of it, 20 minutes apart, showed no one thing growing.

Two more soaks ran on six cores of a crowded machine:

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 59eae9f: disk, MB | 538 | 753 | 717 | 710 | 748 | 743 |
| all members, MB | 2,178 | 2,516 | 2,623 | 2,568 | 2,797 | 2,771 |
| c1430ca: disk, MB | 538 | 754 | 708 | 723 | 771 | 753 |
| all members, MB | 2,287 | 2,566 | 2,606 | 2,646 | 2,699 | 2,714 |

The disk no longer swings, but is larger than before. Memory rose by 6% and 4% from the third period to the sixth. In the second run I took heap profiles 24, 36, 48 and 60 minutes after the start.
The spared node had 73, 71, 69 and 60 MB live, and the gateway 76, 74, 75 and 73. So their heaps do not leak, and the node's summaries, at under 10 MB, are too small to be the cause.

**Most of it is the collector's room.** In a run at 929a910 with a fault every eight minutes, I read the kernel's and the runtime's figures every 30 s. These are medians:

| sixteen minutes | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| summaries in the plan | 254 | 339 | 386 | 348 |
| the gateway: live heap, MB | 68 | 68 | 71 | 72 |
| its GOGC | 144 | 172 | 232 | 259 |
| its anonymous memory, MB | 118 | 131 | 160 | 173 |
| the node: live heap, MB | 58 | 64 | 66 | 64 |
| its GOGC | 296 | 342 | 378 | 400 |
| its anonymous memory, MB | 179 | 212 | 247 | 248 |

[The pacer](../collector.md) leaves more room the longer a collection takes, and the machine grew more crowded during this run. That room has a bound, which `TestRoomFollowsTheRateOfAllocationAndTheCostOfCollecting` checks.
So I see no leak.

A soak at 66e5088 had eight cores to itself, on a virtual machine whose other cores were busy. It passed. A simulation began on twelve of those in the fifth period:

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| all members, MB | 2,481 | 2,617 | 2,723 | 2,697 | 2,929 | 2,924 |
| panel p50, ms | 19.9 | 12.0 | 9.9 | 11.3 | 19.5 | 15.7 |
| summaries in the plan | 234 | 342 | 328 | 361 | 432 | 365 |
| the gateway: live heap, MB | 76 | 74 | 76 | 76 | 81 | 80 |
| its anonymous memory, MB | 153 | 145 | 152 | 157 | 176 | 177 |

The rise is one step, when the plan was largest and everything ran slower. I have not shown that memory stays flat on a quiet machine, so the known issue stands. A fixed room would end it, at the cost in CPU that the pacer was built to save; I did not try that.

**The rest of the gateway's rise is the same room.** A later model ran `chaos --soak 36m --retention 12m --scale 0.005` at cd32367c, on four cores of a busy machine, and read the spared gateway every 5 s from the 14th minute.
Room is the bytes allocated between two collections. The cost of one is worked back from the pacer's formula, and was not measured.

| three minutes | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| anonymous memory, MB | 94 | 96 | 99 | 102 | 105 | 129 | 111 | 109 |
| live heap, MB | 59 | 59 | 60 | 60 | 60 | 63 | 61 | 60 |
| room, MB | 41 | 41 | 45 | 54 | 48 | 70 | 50 | 48 |
| allocated, MB a second | 6.0 | 6.2 | 6.1 | 6.5 | 6.2 | 9.5 | 6.2 | 6.3 |
| a collection, ms | 18 | 17 | 21 | 28 | 23 | 32 | 26 | 23 |

Over the first five periods memory rose by 11 MB, of which 7 were room and 1 live heap. It never passed their sum by more than about 1 MB. Mapped files, stacks and the collector's own tables stood still.
So I see no leak over this span. The pacer was left alone, since a fixed room would spend CPU just when the machine is short of it.

The last three periods are not steady. In the sixth, another program filled the machine's disk, the harness stopped reading the logs, and five nodes died of SIGPIPE at their next line.
Members now ignore that signal (`TestAMemberOutlivesTheReaderOfItsLog`). The soak failed on those deaths and the refusals that followed, with no sample lost and no wrong answer. It was not repeated.

**Tests.** `TestAShortRetentionKeepsLittleExpiredData` for the disk. `TestResidentMemoryRisesWithoutTheLiveHeap` shows the pacer's part, with costs that I chose.

The rise in memory is now stated as [a limit](../failure-limits.md).
