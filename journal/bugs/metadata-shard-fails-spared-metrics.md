# A histogram takes no write while the shard of its description is down

**Found by** a model that tested the history of clients' requests. Exports got 503 although none of their series was on a shard that was down.

**Cause.** A description goes to the shard of its family's bare name, and the request waited for it.

**Fix.** Once its samples have committed, a request goes on without descriptions whose shards the map shows as down, or that have taken half of the write's timeout. They are not noted as sent, so the sender's next request carries them again. Requests of metadata alone, restores and imports still wait.

The cost is that a family which is only ever written during such an outage has no description. Naming those metrics in the outage was rejected, since their samples would still be refused.

**Tests.** `TestSamplesDoNotWaitForTheShardOfTheirDescription`.
