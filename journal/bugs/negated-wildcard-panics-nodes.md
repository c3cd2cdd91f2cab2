# `pod!~".*"` panics on retired series

**Found by** the model that tested keys, and again from within a tenant. Queries got 422, and a deletion with that matcher ended all three nodes, at every start.

**Cause.** The matcher's outline is a list with no values. A file's cursor looked at the first value to see whether the empty one was listed. Tests seldom had enough retired series for a file's list to have two pages, which that code needs.

**Fix.** The cursor asks whether the list has the empty value. An empty list then selects no page. A logged deletion of this kind now applies, and deletes nothing, so it needs no level. We read the seven other users of an outline's values, and none assumes a first one.
That the panic ended the process is [a bug of its own](panic-in-an-entry-ends-the-node.md).

**Test.** `TestAMatcherThatNoValuePassesSelectsAndDeletesNoRetiredSeries`.
