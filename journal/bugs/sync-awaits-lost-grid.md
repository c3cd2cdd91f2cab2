# After two moves and a loss, the backup never advanced again

**Found by** the model that tested the operator's tools, as a lead. Its script then showed it for 2 of 4 seeds.

**How it showed.** `bucket sync` hung, while `status` passed.

**Cause.** The first shards' manifests awaited the copies of the grid in between. One of its members had gone back to before that grid and was outside the last, so it never saved either.

**Fix.** For a metric that has left a shard, the manifest names the map's latest grid, and awaits that one's copies.

**Test.** `TestAManifestAwaitsNoGridThatItsMembersHaveLost`.
