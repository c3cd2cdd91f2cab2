# With `dedup=false`, look-ups of labels took a pair's series for ones with no replica's name

**Found by** a model that tested aged data. `label/job/values` with `{__replica__=""}` listed a pair's job.

**Cause.** A selection of streams gives each series an unnamed one, with or without samples. Queries and `series` drop the empty ones, and listings did not.

**Fix.** A listing takes a stream only if memory has a sample of it in the range, or a file's span of it overlaps the range.

**Test.** `TestALookUpOfStreamsListsOnlyThoseWithSamples` in internal/store.
