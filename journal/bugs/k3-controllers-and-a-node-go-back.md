# The controllers' log and one node's disk go back together (open if no gateway remembers)

**Found by** an earlier model, and noted in the journal. The simulation now shows it: `TestANodeAndTheControllersMayGoBackTogether`.

**How it shows.** a is cut off and dropped, and b and c acknowledge a write. Then c dies, and b and the controllers return on disks from before. a and b count as fenced, and answer without the write.

**Why nodes and controllers cannot tell.** Let a restart too. Every running process then has the bytes that it would have after a power cut at the moment of those disks, from which c does not return.
That cluster must resume, or a power cut that destroys one machine ends it. The write and the view exist only on c. A rule that discounts restarted nodes in the fence would stop both.

**Fix, while a gateway remembers.** That argument leaves out the gateways. One that saw the write acknowledged knows its position, and so its epoch, also after a restart. A node asks the gateways before it proposes a view,
and proposes none that would replace an earlier view than that. The shard waits, and heals when c returns. See [all-disks-go-back-a-little](all-disks-go-back-a-little.md) for the cost.

**Fix, for a folder that is a copy.** The argument also takes b's folder for the same bytes. But a copy of files, or an empty folder, has another time of birth on its file `identity` than the map records.
A leader that has never heard from the former folder admits no such node while another member of its views is silent. On real processes, with the gateway's folder put back too, a query lacked the write,
even after c had returned. It now gets 503, and then the right answer. `TestANodeWithAnotherFolderDoesNotStandInForASilentOneAfterAnElection`.
It costs a wait for the silent node, or its decommissioning, where an election, a lost disk and a silent node come together.

**Fix, for emptied controllers.** They had no record of b's folder when they admitted it, and the next map overwrote the record that they had inherited. They must hear b first, since it may be the one that brings the map.
So once a map has been adopted and no member has a later one, the leader forgets each node that it knows by another folder or place, and that node asks again under the usual rules.
On real processes, with the controller and the gateway emptied, the write was lost for good. The query now gets 503, and the right answer once c is back. `TestEmptiedControllersHoldANodeAgainstTheMapThatTheyInherit`.
It replaces a test that expected a refusal before any map was known. The cost is the same wait as above.

My first version did that after every adoption. A node whose map has diverged is examined again in each new session, so it was never admitted. Only an adoption that changes members or shards counts now,
and `TestEmptiedControllersAdmitNodesThatKeptTheirFoldersOrWereAllPutBack` failed before that.

**Open.** For a snapshot of the block device, or a restore that keeps that file's inode, the argument stands: `TestDisksMayGoBackWhileNoGatewayRemembers`, expected to fail.

The controllers' own parts have entries too: [two that go on without the third](k3-two-controllers-go-on.md), and [an emptied one that founds a cluster](k3-emptied-controller-founds-a-cluster.md).
