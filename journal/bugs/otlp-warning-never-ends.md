# A process that was set apart warns for good

**Found by** the model that tested senders.

**How it showed.** Answers warned 114 minutes after the other process had ended.

**Cause.** The gateway takes each point that is set apart for a new sign.

**Fix.** A shard answers `Apart`, which is no sign, once every other writer of the series has been silent for five minutes. It remembers when it last heard each process that is apart, so two of those still warn.

**A miss.** That passed the Go test, which cleared the gateways' memory, but not the script. A gateway also presumed a sender suspect for two minutes by its own clock, in which a backlog covers hours.
It now goes by the samples' times too.

**Test.** `TestAProcessThatWasSetApartWarnsOnlyWhileAnotherRuns`.
