# A restart of the nodes makes a restore at the series limit wait for up to 15 minutes

**Found by** the model that tested the changes to loads. A restore of 130,000 series that had ended half an hour before took 344 s, and in another run over 349 s, against 177 s with no restart.

**Cause.** A shard's mark on the series that a load brought is in no checkpoint. Without it, one whose samples are under three hours old keeps its place like any silent series.

**Open.** The mark needs a place in the checkpoint's state. No fix was tried. Nothing is lost, since the restore retries for 30 minutes.

**Test.** `TestKnownARestartKeepsARecentLoadFromRetiringEarly`.
