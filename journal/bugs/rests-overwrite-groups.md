# A large pushed-down sum counted some groups twice and lost others

## How it showed

As a cost. On the estate, 47% of large joins failed above the leaves with "multiple matches for labels", and were read again series by series.
Small fleets never failed, and short windows failed most. The answers were right, so it was filed as slow joins on the shards.

## The cause

The shards' join was not at fault. `Replies.Finish` finishes over about 3,000 groups in chunks, each into its own part of one array, and then moves the
parts together. That is safe while a chunk has no more series than groups. A sum that is pushed under a join also has a second series for each
group that was rounded. A chunk with those outgrew its part, and moving it back overwrote the beginning of the next part, unless that had outgrown its own too.
Short windows leave groups with no value, which is what kept later chunks in their parts.

So some series came twice and as many were lost. `group_left` refuses duplicates, which sent the query to a safer split. `and` does not:
`topk(5, sum(m and on (pod) info))` over 5,000 pods gave 12,468,000 where Prometheus gives 12,498,000. 0.4.0 and 0.5.0 have the same lines.

Our first guesses were a class that two keys share, and a hash collision. What pointed elsewhere was that only size mattered: nothing in a join depends on size, but
the number of chunks does. The tests of `Replies` against a merged table had thousands of groups, but no rests.

## The fix

A result with rests is put together in an array of its own. `TestAJoinedSumOfManyGroupsKeepsEachOnce` fails without that.

A revision hides the error that caused it. When one is frequent, find out why: here it was the only sign of a wrong answer.
