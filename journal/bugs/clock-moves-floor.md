# Wrong clocks moved the retention floor for good

**Found by** the model that tested suspects from the journal (K1).

**How it showed.** With two of three machines 30 days ahead for 100 s, the floor gained 100 s and samples went early. A cluster founded so refused every write, and one founded a year behind freed nothing.
`status` exited with 0.

**Cause.** The cluster's clock started at the median of the machines' clocks, and made up for lost time on the word of that median.

**Fix.** It starts at the earliest clock. It moves faster than elapsed time only as far as every machine vouches, with none unheard, and for a lag of over ten minutes only after an hour without a jump.
If the clocks disagreed at the founding, the map keeps by how much, and the clock jumps once, by at most that, when all agree. `status` notes clocks that are apart, and fails if the floor is ahead of all.

**Cost.** One machine whose clock stays behind keeps the cluster from making up for downtime, so samples stay longer. After a long shutdown several machines wait an hour, as one did already:
`TestFloor` expects that, where it expected twice the rate at once.

**A second fix.** If every machine was ahead for over an hour, the floor still gained as much again as that lasted beyond the hour. On one machine that takes a single wrong clock.
The senders have clocks too, and those are what the samples are dated by. Each gateway now reports the most that a request's newest sample was behind its own clock in the last one to two hours, and the
cluster makes up for lost time only as far as that allows. `TestTheFloorMakesUpForLostTimeOnlyIfTheSendersAgree` and `TestAGatewayRemembersItsLatestSenderForAnHour`.

Never believing a jump that the leader has seen lost on paper: a machine that was suspended shows the same jump, and its retention would grow with every sleep.
The cost is 64 probes and a lock for each request. After downtime, a backlog or an import also puts off the catching up by up to two hours.

**What no fix can cover.** If the senders are ahead too, or silent, everything that the cluster can see is as after real downtime, when samples must expire.

**Tests.** `TestFloor`, `TestOneRightClockKeepsEverySample`, `TestAClusterFoundedBehindCatchesUpOnceTheClocksAgree`, `TestStatusNamesWrongClocks`. For a founding with every clock ahead, see [every-clock-ahead-at-founding](every-clock-ahead-at-founding.md).
