# A node that joined a view which only its primary knew could lead without acknowledged writes

**Found by** the simulation, at seed 11,212 of `TestRandomFaultsInZones`, as a stale read. It was not tried on processes.

**How it showed.** c was cut off from the other two members, took over, and added a joiner. It then restarted on an empty disk, and got the old map from the two, who had heard of neither view.
They confirmed it and went on committing. The joiner later led from its own log.

**Cause.** A restarted member is confirmed when all the others call their epoch current, since a later view would have kept one of them. But that one need not know of it.

**Fix.** A view that has not opened takes a joiner only once another member has it, or if fewer than two members and dropped members are unaware of it.
My first rule counted a dropped member even if it knew of the view, and so kept it from rejoining beside a deaf one. `TestANodeThatHearsNothingHoldsWritesBriefly` caught that.

**Test.** `TestNoOneJoinsAViewThatOnlyItsPrimaryKnows`.

**Cost.** None in time, as a shard with two silent members commits nothing until one returns or both are written off.
