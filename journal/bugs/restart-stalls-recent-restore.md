# A restart of the nodes made a restore at the series limit wait for up to 15 minutes

**Found by** the model that tested the changes to loads. A restore of 130,000 series that had ended half an hour before took 344 s, and in another run over 349 s, against 177 s with no restart.

**Cause.** A shard's mark on the series that a load brought was in no checkpoint. Without it, one whose samples are under three hours old kept its place like any silent series.

**Fix.** The state keeps it, in a byte that had room.

**Test.** `TestARecentLoadRetiresEarlyAfterARestartToo`, which failed before.
