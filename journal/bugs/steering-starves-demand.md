# Frequent commands kept the plan from following demand

**Found by** the model that tested the control plane. With one pin every 8 s, a query that was asked twice a second had no summary after 150 s.

**Cause.** A command's version started the ten seconds that a round of demand waits for. A waiting command also took the place of that round, and a cancelled query waits as one for 3 to 10 s.

**Fix.** Only a round of demand starts the ten seconds, and one that is due goes before the commands. It leaves out the misses of queries that have just been cancelled.

**Tests.** `TestCommandsDoNotKeepThePlanFromFollowingDemand`, and `TestAStoppedQuerysLastMissesEarnNothing` for what the old order gave for free.

**Cost.** A command may wait for one version of demand.
