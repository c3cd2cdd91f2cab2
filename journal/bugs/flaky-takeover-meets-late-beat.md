# A takeover's test meets a late beat of the destroyed cluster

**Found by** a model that ran the tests of real clusters in a loop. `TestACrashJustAfterATakeoverLeavesTheBackupWhole` waited in vain for the takeover, and had dropped the restore's reply.

**Cause.** The reply was "cluster … still writes to this bucket". Three nodes write the object `alive` at the same instant. SeaweedFS lets one in, has each rival try again a second later,
and carries those out after their clients have died. In a probe with cancelled writes, they landed up to 5.7 s late. The test begins its restore about a second after the kill.
The refusal is right, since a late beat looks like a live one, and the same command succeeds a moment later.

**Fix,** in the test alone. Its proxy sees the old cluster's requests through, and the restore begins once the server has answered them all. An early reply now fails the test at once, with its text.
The only other test that takes over a prefix in S3 repeats the command.

**Runs.** Without the wait, 1 of 42 failed, and 1 of 12 in a copy with more logging. With it, none of 42.
