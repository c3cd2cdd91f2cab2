# No shard served after folders were put back beside a running gateway

**Found by** the model that tested suspects from the journal, in 2 of 29 runs of another case.

**How it showed.** The controller and the nodes went back to copies while a gateway ran on. Every shard refused, and `status` showed nothing wrong.

**Cause.** The controller heard that gateway first, and adopted its map, whose views have commits that the restored logs lack. It happened in the one run in which the controller was started 3 s before the nodes.

**No further change.** Refusing is right, since answers would lack acknowledged samples. The silence was mended with [unmounted-volumes](unmounted-volumes.md): `status` exits with 3, and says that the shards wait for a replica
that has all their samples. With the gateway's folder emptied too, as docs/operations.md says, the same copies served.

**Test.** `TestAShardIsNotResumedFromBeforeACommitThatWasReported` and `TestNodesThatAllStartWithoutTheirVolumesWaitForThem` cover the refusal and the report.
