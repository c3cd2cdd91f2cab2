# Empty buckets that a sender listed had no effect on answers

**Found by** the model that judged the oracle against the promise of the same answer.

**How it showed.** Prometheus' engine takes a histogram that lists an empty negative bucket for one with observations of both signs. We dropped that bucket, so a quantile within the zero bucket
differed by up to the zero threshold. `changes` and `==` also tell spellings apart there. The oracle of the tests dropped them too, and so hid it.

**Cause.** A chunk pads each sample to the layout of its neighbours, and [that changed earlier answers](later-histogram-changes-the-past.md). The fix for it dropped all empty buckets, since a chunk cannot tell whose they are.

**Fix.** The normal form keeps empty buckets and touching spans, and drops only empty spans, which [Prometheus' sums get wrong](otlp-leading-zeros-sum.md) and its `==` ignores. A chunk still gets the compact form.
Its block lists the sender's layout wherever that changes, in the place of the column of times, which a chunk did not use. A table has a bit that says its layout is the sender's. A backup writes a listed
empty bucket as -0. Whether a sample is a resend still goes by the compact form, so the first spelling stays.

**Tests.** `TestAnEmptyBucketThatWasSentCounts`, `TestEachHistogramKeepsItsOwnLayout`, `TestBlocksOfAReleaseKeepTheirEmptyBucketsThroughMerges` and `TestEmptyBucketsComeBackWhicheverBuildWroteThem`.
The oracle now gives the engine each histogram as it was sent, but for empty spans, and the store's model demands the spelling back.

**Attempts and guesses.** Marking empty buckets as -0 in the store too needs no new field. It was put aside unbuilt: every such histogram would go into a float chunk, and touching spans would be lost.

**What cannot be had.** Files of 0.2.0 and Prometheus' own blocks do not say which empty buckets were sent, so those samples had none. That was [a bug too](upgrade-drops-empty-buckets.md), whose fix removed the table's bit and the -0, and replaced the last two tests above.

**Cost.** A few bytes for each change of a layout that has empty buckets, and one more copy of such a histogram when it is stored and when it is read from a chunk. Neither was measured.
