# A process that was set apart warns for good

**Found by** the model that tested senders.

**How it showed.** Answers warned 114 minutes after the other process had ended.

**Cause.** The gateway takes each point that is set apart for a new sign.

**Open.** No fix has been tried. The shard would have to say whether the other process is still heard.

**Test.** `TestKnownAProcessThatWasSetApartWarnsForGood`.
