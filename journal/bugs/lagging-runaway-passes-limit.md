# A runaway metric whose sender was behind got to twice the series limit

**Found by** the third model that tested senders.

**How it showed.** With a limit of 67,108 and 36,000 steady series, a runaway that was sent a minute late got 100,000 series. Sent on time it got 31,108.

**Cause.** A series had ended if its newest sample was three intervals behind the clock, whenever that sample had come.

**Fix.** A shard's copy notes when it last heard of each series whose samples come late, and such a series counts while they keep coming. The late series of one metric and job are judged by the newest sample among them.
Loads of history and a node's replay of its own log do not count as arrivals. The runaway now gets 31,108.

**Test.** `TestSeriesOfASenderThatIsBehindCountUntilTheyStopComing`, in internal/write/quota.

**Attempts and guesses.** Judging by arrival alone would count at once all that came and went in a backlog, and refuse samples that were stored before.
That let a runaway [hide behind another late sender](runaway-behind-its-sibling.md).

**Cost.** A reading of the clock for each entry and a comparison for each sample, not timed. 4 bytes for each series of a shard that has had late samples, and 32 during a census for each that is late.
New series with samples under 3 hours old count for up to 5 minutes after they come, even if no more follow.
