# One broken link between a node and the leading controller made every gateway unready

**Found by** the model that tested the control plane, and by the one that kept the record of requests ([one-link-unreadies-all-gateways](one-link-unreadies-all-gateways.md)).

**How it showed.** Every gateway answered `/-/ready` with "shard 0 has no primary" while writes and queries worked. Behind a load balancer that is a total outage.

**Cause.** The leader marked the node down, and its peers, who heard it, left it its shards. Readiness took the controller's opinion of a primary for the gateway's own.

**Fix.** A gateway probes a primary that is marked down, and is ready if it answers. And a backup takes over from such a primary, which stays in the view: it can propose nothing,
so the next fault of any of its backups would have stopped the shard's writes.

**Tests.** `TestAPrimaryThatIsMarkedDownCountsWhileItAnswers` and `TestAPrimaryThatCannotReachTheControllerIsReplaced`.

**Cost.** A node that the leader wrongly marks down hands its shards over, and gets them back when it is heard.
