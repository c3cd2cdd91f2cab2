# A lost zone stopped retention, and `retention --now` did nothing

**Found by** the model that tested the controllers. It was a regression of [gateways-knock-settles-old-log](gateways-knock-settles-old-log.md).

**How it showed.** Three of five nodes were lost together with the leading controller. `retention 1d --yes --now` exited 0, and all 100 samples of five days ago still answered 313 s later.

**Cause.** The floor stands until a term has heard half of its nodes, since they may know of a longer retention than the log. That also held back a retention which this very term had been given.

**Fix.** The term remembers the retention that it was given with both `lower` and `now`, and moves the floor while the map has that decision. No lost command can be later than it.
Other commands lift nothing: what is a raise against an old log may be a lowering against the true retention, and that needs `--yes` and has a day for `--undo`.

**Test.** `TestRetentionNowMovesTheFloorWhileMostNodesAreUnheard` in internal/role/controller/leader. On real processes the 100 samples are gone after 283 s, and the earlier bug's case still loses none.

**Later.** Samples now expire without that command while every shard has a quorum up: see [capacity](../capacity.md#three-known-issues).
