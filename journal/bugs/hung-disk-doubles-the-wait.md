# When a node's disk hung, writes waited over 6 s

**Found by** the model that tested disks, with `fsfreeze`.

**Cause.** The node was dropped after 3 s. Its peers could have gone on as soon as it confirmed the new view, but a member used a map only after its save had returned. So they outwaited its lease too.

**Fix.** A save that has taken a second counts as failed: the member goes on in memory, and vouches only for what is on its disk. `status` says so after 5 s. The script's waits fell to 4.2 to 4.5 s.
A node whose log has hung for 2 s does not wait for a save at all (`TestNoMapWaitsForADiskThatIsKnownToHang`), which takes that second off.

**Test.** `TestASaveThatHangsHoldsUpNoMap`, which also checks that the late save takes no map back.

**Cost.** A member with a very slow disk can crash with a map in use that it has not saved, as one with a full disk can.
