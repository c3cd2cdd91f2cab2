# OTLP merged some streams with status 200

**Found by** the model that wrote the first rule, which listed them in [otlp-identity.md](../otlp-identity.md).

**How it showed.** One series had the samples of two senders: gauges of equal resources, processes with one instance id or one start time, two streams that paused until the series retired, and a second process that passed for a sliding start.

**Cause.** Start times were used only for the sums, histograms and summaries of senders with no id, and a retired series had no owner.

**Fix.** A start that is heard again after another one shows two processes, so that sets apart gauges, and all that SDKs send under one id. For other senders of one id the counts must also disagree. A stream that was set apart stays so. **Still open:** senders whose traffic is also that of one process, which the journal page lists with their twins, and a backlog from before a shard's memory.

**Test.** `TestWhichProcessesShareASeries`, `TestManyGaugesOfEqualResourcesStayApart` and `TestAStreamKeepsItsSeriesWhenTheShardsForget` in internal/write/otlp. What is open is in known_test.go there.

**Attempts and guesses.** Judging all of them by overlapping spans would split two collectors that watch one target, and a lone sender whose boot time wavers by a second.

**Cost.** The first points of such processes share a series, so a counter there has one false step.

**A second fix.** The first points of two SDKs under one id were merged although their counts had overlapped for 108 s, which no restart explains. An overlap of over a minute now parts an SDK's sums, histograms and summaries at once.
`TestWhichProcessesShareASeries` has that case, and the known test one with 50 s. A process that replaces another and overlaps it for longer, or whose clock is that far behind, now gets `otel_stream`.

**A third fix.** Counts with one start time got no warning if they were sent over 6 minutes apart, since a peak was forgotten by then. From level 2 it lasts for six of the series' own gaps, if that is longer.
`TestTwinsWithOneStartAreSuspectedAtAnyInterval` shows it.

**No fix exists for gauges with no start.** Two processes send 1 and 9, each every 10 s and 5 s apart. Or one process sends every 5 s, and its gauge goes between 1 and 9. The requests are equal, and only the first deserves a warning.
`TestKnownTwinsWithOnlyGaugesAreMergedInSilence` has them.

**Nor for a start that wobbles.** A count reads 0, 1, 2 and 3, with the starts 5, 6, 5 and 6 s. That is one process whose start is worked out anew each time, or two with similar counts that take turns.
`TestKnownAStartThatWobblesPassesForASecondWriter` has them.
