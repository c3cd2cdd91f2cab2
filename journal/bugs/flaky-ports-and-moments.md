# The suite runs out of ports, and a move's test takes an old step for a new one

**Found by** running the whole suite in a loop on a loaded machine. Each showed once.

**Ports.** Tests in three packages failed with "no free port". All packages share 7,000, and each kept its own until it ended. A port that could not be claimed also kept its marker. A cluster's ports are now freed with its test.
The count at the failure was not recorded, so that cause is inferred.

**A move's moments.** `TestAMoveSurvivesAFaultAtEveryStep` paused a node at `sending-finish`, and found no new generation. The controller's log shows that no move had begun. That node had been resumed a second earlier, and was finishing the move before.
The test now repeats a moment if no request for a move was taken meanwhile.

**Not changed.** Two tests timed out while the machine's disk was saturated. In `TestNoFailureCostsAnEvaluationOrAnAlert` a stall stretched an outage of 6 s to about a minute, and rules wait for twice an outage's length if a backlog gains no ground.
With an outage of 60 s on a quick disk, they went on after 132 s. `TestALostNodeIsRebuiltThoughLeadersKeepChanging` failed in the same run, and was not traced.
