# A single node lost the entries that followed damage in its log

**Found by** earlier models, as an argument. One flipped bit had it answer from 17 of 32 entries. A flip in the last group passed for a torn write, with no error at all.

**Cause.** The entry had no other copy. Later ones cannot be applied without it: it may have defined series, and they would then get the refs of others.

**Fix.** While the cluster keeps one copy, each segment is written twice, in two folders, and both are synced. At the start each file gets every group that is whole in either. If a group is lost in both,
the node does not start, and says what to remove in order to go on without it.

With peers, a flip in the last group still looks torn. That costs nothing, since a restarted replica is compared with another before it answers.

**Tests.** `TestASingleNodeKeepsTheEntriesThatFollowDamage` in internal/write/host. `TestAMirroredLogLosesNothingWithOneFile`, which flips every byte, and two more in internal/write/wal/mirror_test.go.

**What lost.** Writing each group twice in one file, since a small group and its copy share a sector. Mending one bit from the checksum, which does nothing for a sector.

**Cost.** On one node, twice the log's bytes and a second fsync beside the first. Segments that 0.2.0 wrote have no mirror until they are trimmed, some minutes after the upgrade.
