# Remote write 2.0 filed a native histogram's metadata under the wrong name

**Found by** the model that tested clients and connectors.

**How it showed.** The description of the native histogram `retry_count` was listed under `retry`.

**Cause.** The suffix was cut from the name of any series whose type is histogram or summary.

**Fix.** It is cut only from a series that can be a part of a family: one with `le`, or with floats and no `quantile`.

**Test.** `TestOnlyAPartOfAFamilyLosesItsSuffixInMetadata`.
