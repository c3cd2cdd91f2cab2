# The suite runs out of ports, and a move's test takes an old step for a new one

**Found by** running the whole suite in a loop on a loaded machine. Each showed once. A second model read the first fixes, and found the rest.

**Ports.** Tests in three packages failed with "no free port". All packages share 7,000, and each kept its own until it ended, which makes about 3,800.
One test asks for ten in a row, and every failed try kept the ports that it had claimed. With 3,500 taken, that one call took 2,700 more in four of six trials. The count at the failure was not recorded.
A cluster's ports are now freed with its test, and a failed try keeps none (`TestARunOfPortsThatIsNotFreeLeavesNoneClaimed`). The packages' peaks, sampled every 10 s, add up to about 1,350.

**A move's moments.** `TestAMoveSurvivesAFaultAtEveryStep` paused a node at `sending-finish`, and found no new generation. The controller's log shows that no move had begun. That node had been resumed a second earlier, and was finishing the move before.
The first fix repeated a moment if no request for a move was taken meanwhile. By reading, that left a race: a request can be taken beside the old step, and the fault can cancel its move.
Now the breakpoint passes over steps of generations that the map already has, and every moment is tried once, as at first. The test also waits until the node has stopped, since a SIGCONT before that would be lost.
No old step came up in 20 later runs, which all passed.

**Not changed.** Two tests timed out while the machine's disk was saturated. In `TestNoFailureCostsAnEvaluationOrAnAlert` a stall stretched an outage of 6 s to about a minute, and rules wait for twice an outage's length if a backlog gains no ground.
With an outage of 60 s on a quick disk, they went on after 132 s. In `TestALostNodeIsRebuiltThoughLeadersKeepChanging`, the log shows 5 s for a commit and 12 to 16 s for an election, and the test kills each leader after 6 s.
The cluster's clock moves on only by what a leader commits, so four such terms in its minute did not reach 8 s. On a disk shared with other clusters' tests, 20 runs took 10 to 13 s each.
