# Two controllers that were replaced at new addresses gave no leader

**Found by** a model that tested the manual as a newcomer.

**How it showed.** After the steps of "No controller leads", there was no leader for 75 s, until the surviving controller was restarted.

**Cause.** Only the survivor had a log, so only it could be elected, and it asked for votes at the dead members' addresses. A controller learned other addresses
only while it started or led.

**Fix.** A controller with no leader follows a member that has called from another address, if that member answers there and not at its old one.
So a copy that is started by mistake does not displace a running member. The new leader then moves the seats, as before.

**Test.** `TestASurvivorFindsTwoEmptyMembersAtNewAddresses`.
