# Families with many help texts kept out the newest descriptions

**Found by** the model that tested the changes to loads and to the series limit. It was a regression of [write-small-edges](write-small-edges.md).

**How it showed.** After 600 families got 40 texts each on nodes of 64 MiB, none of 100 new families was described.

**Cause.** The descriptions that a family keeps beyond its last eight took the room for metadata, and never gave it back.

**Fix.** A shard that is full cuts every family to its last eight before it drops a new description.

**Test.** `TestDescriptionsBeyondAFamilysLastMakeRoom`, which fails without that.

**Cost.** On such a shard, a description that others have pushed out can again be missing for up to ten minutes.
