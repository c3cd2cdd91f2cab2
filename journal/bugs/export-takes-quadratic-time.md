# Federation and remote read of one large metric took far more than its share of time

**Found by** a model that tested nodes and gateways near their limits.

**How it showed.** Through a gateway of 256 MiB, ten times the series of one metric took 28 to 33 times the nodes' CPU: 25 s for 500,000.

**Cause.** Each page selects again, and its bounds went to the index as a prefix and a negative regular expression. The index can use only the prefix, so it ran the expression on a sixteenth of all values for most pages, and on all of them for some.
Values that were not ASCII, or that shared over 200 bytes, got no help at all.

**Fix.** A node makes a matcher of the bounds themselves, which the index looks up among its sorted values. The span was in the request already, so no format changed.
The gateway still sends the prefix, for nodes of 0.6.0. A first version kept that on new nodes too, and 1.2 million series took 19 s of CPU in place of 13, since the index tried it on up to 16 times a page's series.

| series | nodes' CPU before | after | for each series |
|---|---|---|---|
| 50,000 | 0.89 s | 0.31 s | 6 µs |
| 500,000 | 24.5 s | 4.4 s | 9 µs |
| 1,200,000 | not run | 13.2 s | 11 µs |

Those are three nodes on four busy cores, and one run of the script each. The first read of 1.2 million took 15 to 21 s, with the building and sorting of the index. In the profile of the largest, the index has a quarter of the time, and most of the rest is labels and samples that miss the cache.

**Tests.** `TestSelectingBetweenBoundsLooksOnlyAtTheirValues`, `TestASpanOfOneLabelsValuesSelectsNoOthers`.

## Still open

Retired series are in catalogs, which are in order of time, with a label index in order of hashes. Each page of an export still reads all of its metric's catalog pages in the range, though it now only compares each value with two others.
A fix needs an index in order of values, which is a new format, or state on the nodes. `TestKnownEachPageOfAnExportReadsAllRetiredSeriesOfItsMetric` shows it.
