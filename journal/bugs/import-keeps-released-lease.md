# An import of a named replica after an unnamed one never finished

**Found by** the model that tried to break the fixes to loads. 0.4.0 passes.

**How it showed.** One import had Thanos blocks without a replica's label, and later ones with it. The later ones got 503, "the load has lost its lease", again and again.

**Cause.** Since 17bf72ad each write names the holder of its load's lease. The loader kept that name after the release, and a named source takes no new lease.

**Fix.** The name is set only while the lease is held.

**Test.** `TestANamedReplicaImportsAfterAnUnnamedOne`.
