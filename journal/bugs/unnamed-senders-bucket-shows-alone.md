# A bucket that only an unnamed sender has can show alone (open)

**Found by** a model that tested pairs, which added buckets that come and go to the store's model. In one of 120 worlds, a scrape showed its new bucket while `le="1"` and `+Inf` were hidden. It was not shown on a running cluster.

**Cause.** A bucket that no named replica has written is an ordinary series, which the choice for its histogram does not see. It takes all of these:

- The sender with no name has such a bucket.
- Its scrape lacks another bucket, with no stale marker, which a replica has at that time. So it has restarted or failed over a change of the layout, or the two senders' layouts differ.
- No replica ever writes the new bucket. If one does, the histogram is chosen again.

The rest of the scrape then passes for torn, and is hidden.

**Failed attempt.** We let no scrape of a sender with no name count as torn. That shows this scrape whole, but also half of one that its sender was killed in, which `TestATornScrapeOfASenderWithNoNameIsHidden` forbids.
That takes only one fault, so it is the worse bug. The two tests differ in nothing but the unseen bucket, so no rule over the other buckets can pass both.

**Not built.** The choice must see that bucket, and hear of each write to it, since a scrape comes in several requests.

| option | why not |
|---|---|
| Give the bucket a choice once a sibling has one. | Deletions and claims treat a series with a choice differently, so entries would have other results than in 0.4.0. It needs a level, and a search of the index for each new histogram of a pair. This is the one to try. |
| Look for such buckets only when a scrape seems torn. | An ordinary series' appends tell no choice. The answer would depend on the order of requests, and summaries would differ from the exact path. |

**Test.** `TestKnownABucketThatOnlyASenderWithNoNameHasCanShowAlone`.
