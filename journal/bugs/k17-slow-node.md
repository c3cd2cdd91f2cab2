# A node that is always slow slows its shards' writes (open)

**Found by** an earlier model, and noted in the journal. `TestANodeThatIsAlwaysSlowIsLeftOut` shows it, and is expected to fail: a node that takes 2 s for each write is never dropped.

No fix was tried. Dropping a node for being slow must not start failovers in a cluster that is merely overloaded, and that needs measuring under load.
It would also leave shards at two copies for as long as the node is slow. A link that cannot keep up is [dropped](slow-link-stops-writes.md), since there writes fail.
The stalls that were never explained may have been [a hung save](hung-disk-doubles-the-wait.md) or [a large frame](large-write-deposes-primaries.md), but that was not checked.
