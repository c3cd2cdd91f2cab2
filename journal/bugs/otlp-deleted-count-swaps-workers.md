# Deleting a histogram's `_count` can swap two OTLP workers' buckets

**Found by** the model that tested clients and connectors.

**How it shows.** Two workers with equal resources are apart, and their `_count` is deleted. If the one that is apart exports first, it takes the plain series, and a rate across that time is 2027 for 2.
So can a worker that began under a drop rule on `_count`, once the rule is removed. The answer has the warning of a second writer.

**Cause.** Only the lead's series record who is apart, and the other series go where the lead goes.

**Not fixed, and not tried.** A shard that begins a lead's series would have to ask the gateway first whether the process has its own buckets, which are on another shard. That is a read for each new histogram of a sender with no id.
If each series judged for itself instead, one point's buckets could go to different processes.

**Test.** `TestKnownAWorkerCanTakeAnothersBucketsIfItsCountWasNotStored`.
