# Wrong clocks moved the retention floor for good

**Found by** the model that tested suspects from the journal (K1).

**How it showed.** With two of three machines 30 days ahead for 100 s, the floor gained 100 s and samples went early. A cluster founded so refused every write, and one founded a year behind freed nothing.
`status` exited with 0.

**Cause.** The cluster's clock started at the median of the machines' clocks, and made up for lost time on the word of that median.

**Fix.** It starts at the earliest clock. It moves faster than elapsed time only as far as every machine vouches, with none unheard, and for a lag of over ten minutes only after an hour without a jump.
If the clocks disagreed at the founding, the map keeps by how much, and the clock jumps once, by at most that, when all agree. `status` notes clocks that are apart, and fails if the floor is ahead of all.

**Cost.** One machine whose clock stays behind keeps the cluster from making up for downtime, so samples stay longer. After a long shutdown several machines wait an hour, as one did already:
`TestFloor` expects that, where it expected twice the rate at once.

**Still open.** If every clock is ahead for over an hour, the floor gains as much again as that lasts beyond the hour.

**Tests.** `TestFloor`, `TestOneRightClockKeepsEverySample`, `TestAClusterFoundedBehindCatchesUpOnceTheClocksAgree`, `TestStatusNamesWrongClocks`. For a founding with every clock ahead, see [every-clock-ahead-at-founding](every-clock-ahead-at-founding.md).
