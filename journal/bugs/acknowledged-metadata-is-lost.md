# An export that got 200 during another shard's outage lost its description

**Found by** a model that tested the manual's doubtful promises.

**How it showed.** Two of six nodes were paused while 60 short jobs each exported once. About five families never got their metadata.

**Cause.** Samples do not wait for the shard of their description. The gateway counted on a later write to repeat it, and a short job has none.

**Fix.** The gateway keeps such a description, and sends it once the shard is back. If it has no room for that, the write waits.

**Not chosen.** If every export waited, one shard's outage would refuse the samples of many healthy shards, for a line of help.

**Still open.** They are kept in memory, so a gateway that stops during the outage loses them. To keep them in a file was not tried.

**Tests.** `TestAnAcknowledgedDescriptionIsStoredOnceItsShardIsBack` and `TestKnownAGatewayThatStopsLosesTheDescriptionsThatItOwes`.
