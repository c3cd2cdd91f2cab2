# An emptied controller could found a second cluster (one case is open)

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

**Open, and why no fix is possible.** If every member with data is silent until the controller has `--nodes` empty nodes, it founds a cluster: `TestAnEmptiedControllerWaitsForASilentCluster`, expected to fail.
Take that run, and one in which the old cluster never existed. Every running process has the same flags, disk and messages in both, so it acts the same, and in the second it must found: the manual says to start the roles and nothing else.
More evidence only moves the line:

| evidence | why it does not close the case |
|---|---|
| a longer wait | the silence can be longer |
| an empty gateway too | gateways are often without a lasting disk, and nodes would not become ready without one |
| a flag for the first start | it stays in the unit file, and the emptied controller has it too |
| a command, given once | it would close it, but every documented installation would wait for ever |

With three controllers in `--peers`, all three must answer with empty folders. The old members are turned away with their data whole. A copy that cannot reach its original still leads; the fence keeps their views apart.
