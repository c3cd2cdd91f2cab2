# A false 0 stays in answers after the backlog, while the writer is silent

**Found by** the model that mended imports, on real processes.

**How it showed.** The writer sent an `up` of 0 and then nothing. The standby's backlog had a success 3 s later and two more. The 0 was still in answers.

**Cause,** by reading. A doubted failure is tried only when the rule takes the success from the queue, where that waits four scrapes for the silent writer.
The 0 is not stored for good: it goes once the standby is that far ahead, or when the series retires.

**Attempt.** Calling `refute` for the doubted failures as a sample enters the queue removes the 0, and the model's usual 640 worlds pass. But `refute` then judges by a replica's last sample that lags behind the queue.
Earlier changes to it lost true zeros, and no time was left for the long runs or a tester, so it was not kept.

**Still open.** `TestKnownAFalseZeroOutlastsTheBacklogWhileTheWriterIsSilent`.
