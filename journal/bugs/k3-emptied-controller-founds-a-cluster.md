# An emptied controller could found a second cluster

**Found by** an earlier model, by argument. Three cases showed in tests with real sockets.

**How it showed, and why.**

1. With enough empty nodes it founded a cluster although an old gateway was calling, or an old node that it refused for naming other controllers. Only a node that it could inherit from held it back.
2. Without `--peers`, and with its group silent for its first second, it founded a group of one. When the others returned, Raft took the two logs for one, since they begin with the same terms. It went on believing that it was a majority by itself.
3. A copy of the only controller's folder, started beside it, led as well.

**Fix.** Any caller that has a cluster's data holds the founding off, and `status` names it. A group of one that has no map yet is thrown away as soon as another controller counts its member as one of theirs, and the process joins them.
A controller whose seat's address answers under its own id exits.

**Test.** `TestNoClusterIsFoundedBesideAMemberOfAnEarlierOne` and `TestACopyOfTheOnlyControllerDoesNotLeadBesideIt`.

**Cost.** A forgotten gateway of an earlier cluster keeps a new one at that address from starting, until it is stopped.

**A fourth case** showed as a rare failure of the first of those tests. A controller that had thrown its group of one away remembered nothing of why. If the real group was electing for its next first second,
it founded another, and then a cluster. It now leaves a file that forbids founding alone. `TestAControllerThatItsGroupHasClaimedFoundsNoOtherWhileThatIsSilent`.

**The last case.** If every member with data was silent until the controller had `--nodes` empty nodes, it founded a cluster. No evidence can close that case,
so a cluster is now [founded only when told](../founding.md): `TestAnEmptiedControllerWaitsForASilentCluster`.

A copy that cannot reach its original still leads; the fence keeps their views apart.
