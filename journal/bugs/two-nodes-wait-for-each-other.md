# Two nodes that were both back waited for each other for ever

**Found by** the model that tested the fixes to replication. It came with my fix for [replaced nodes](replaced-node-keeps-granting-leases.md). I had seen the wait, and took decommissioning for a way out, but three nodes refuse that.

**How it showed.** Two of three nodes rebooted, after a `chown -R` or with new disks. Every request got 503, and `status` gave no reason.

**Cause.** A folder was known by the time at which an inode last changed, which an owner, a mode or a link changes too. Each node was then the other's silent partner.

**Fix.** On Linux a folder is known by that inode's time of birth, where the file system keeps one. The script's cluster then heals by itself.

**With two new disks it must wait.** The third node and the controllers see the same if the two old processes still run, cut off together with a gateway. To go on there gives stale answers. So `status` now names the wait and its remedy:
`decommission ID --replaced` is the operator's word that one old process has ended, and keeps the node. On real processes the cluster was whole again after it.

**Tests.** `TestANewOwnerOrLinkDoesNotMakeAnotherFolder` in internal/role/process, and `TestTheOperatorsWordAdmitsTwoReplacementsThatWaitForEachOther`. The wait is `TestKnownTwoNodesWithNewDisksNeedTheOperatorsWord`.
One such node waits for a silent one for the same reason: `TestKnownANodeWithoutItsFolderWaitsForASilentOne`.

**Cost.** A restore that writes over the files in place now passes for the folder itself.
