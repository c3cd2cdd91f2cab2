# One answer mixed shards with different retention floors

**Found by** a model that tested the sequels of earlier fixes.

**How it showed.** With a retention of 10 minutes, the ratio of two equal counters over `[20m]` was from 0.90 to 1.10 in 244 of 384 answers. The warning named one floor.

**Cause.** Each shard logged the floor at its own phase of the sweep's period.

**Fix.** A query that has read past retention on shards with different floors runs again with the highest, as under a tenant's own retention. So that this is rare, shards log the floor in
common steps of one period, as soon as the map's passes one. Sweeps keep their phases.

| option, reasoned and not built | why not |
|---|---|
| every query hides what is before the map's floor | No stored step can serve such a read, so a graph of `[30d]` under a retention of 15 days would always take the exact path. |
| common steps alone | Shards still differ for a second at each step, and for longer if one is short of disk or has no primary. |

**Cost.** One more entry for each shard and period. All of a node's summaries that reach the floor are now soiled at the same moment; that was not measured at scale.
A query that meets different floors is evaluated twice. A node that is short of disk raises its floors ahead of the step, and until the next step such queries are.

**Tests.** `TestAnAnswerHasOneFloorThoughItsShardsHaveSeveral` and `TestShardsRaiseTheirFloorsTogetherWhateverTheirPhases`.
