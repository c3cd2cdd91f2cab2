# Nodes that all started on empty folders answered as an empty cluster, and then erased the real disks

**Found by** the model that tested the control plane, and by the one that tested disks ([empty-disks-start-a-new-history](empty-disks-start-a-new-history.md)).

**How it showed.** Three nodes whose shards were still in their first view started without their volumes. Queries got 200 with nothing, and each real folder
that returned was overwritten from the empty ones.

**Cause.** A log may lead a recovery if it reaches `View.Base`, which is zero in a first view. The empty logs opened a later epoch, and that outranked the real ones.

**Fix.**

- An empty log recovers a shard only under a view that is marked `Fresh`, and no write is logged under such a view. The founder proposes a second view once the first has opened.
  The mark says "nothing yet" and not "something", so the first views that 0.2.0 stored are safe as they are.
- A log that was found short is not intact until it has been trusted. Two emptied nodes that had taken part of the third's log could otherwise recover without it.
- A replica does not cut, replace or delete entries that it knows to have committed. If its source's log or the view's `Base` contradicts them, it stays out and reports trouble.
- `status` reports shards that wait for a better disk, and so fails.

**What lost.** Proposing a view after the first commit, and nothing else, leaves the writes before that view open to the same loss, and every shard that 0.2.0 stored until it is led again.

**Tests.** `TestEmptyLogsDoNotRecoverAShard`, `TestTwoEmptiedDisksThatHaveBegunToCatchUpAreNotIntact`, `TestTheOnlyCopyOfCommittedEntriesIsKept`, and the fault `unmount` of
`TestRandomFaultsWithAnOperator`, which failed within 20 seeds before the fix.

**Found on the way.** The second view shifted the timing of `TestWritesDoNotWaitForALearnersBacklog`, and one seed then failed. A primary began to wait for a returning node
that had drained its entries but still had another primary's in its queue. Frames say so, and none of 60 seeds waits 0.6 s, where 6 did.

A long run of the simulation then found a fault of the third rule (seeds 571 and 4,406 in wide views): a real disk with nothing but the openings of `Fresh` views stayed out for good.
The view names the last such epoch, and `TestALogWithNothingButOpeningsIsNotWorthKeeping` plays it.

Three seeds of 100,000 then failed by the fault's own mistake: it expected a shard to recover from a returning volume that had itself been emptied. The shard was right to wait.
Excusing empty volumes was the wrong repair, as it let the fault take two disks back at once. The fault does not begin within 10 s of a loss of data, nor while a member lacks any (seed 72,564).

Longer runs of the older tests found two more. A primary that had been left behind could adopt entries of a later epoch and then open its own after them. A copy used to hide that, but the third rule took it for a fork
(`TestAPrimaryAdoptsNoEntryOfALaterEpoch`). And merging two maps could lower the number of copies, so that a growing cluster acknowledged a write on one disk (`TestTheNumberOfCopiesOutlivesALostLog`).
After that fix a merged shard could want fewer replicas than there are copies (seed 12,408). The assigner adds one, so the simulated controller does too.

**Cost.** A new cluster takes one more round of views before its first write.
