# An import refused a log that Prometheus had repaired

**Found by** the model that tested the operator's tools. [The fix for zeroed segments](import-passes-zeroed-segment.md) caused it.

**How it showed.** Prometheus died within a segment's first record, repaired its log and ran on. The import called that segment zeroed, and stored nothing.

**Cause.** Such a repair leaves one page of zeros. And a record that has lost only its last zeros needs no repair, since Prometheus' reader pads each segment.

**Fix.** A segment that is not the last is read with that padding, and may be one page of zeros.

**Cost.** A closed segment of one page that was wholly zeroed is the same bytes, and passes.

**Test.** `TestALogThatPrometheusHasGoneOnWithIsSound`.
