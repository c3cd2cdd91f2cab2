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
| Give the bucket a choice once a sibling has one. | Deletions and claims treat a series with a choice differently, so entries would have other results than in 0.4.0. It needs a level, and a search of the index for each new histogram of a pair. And it would not end the bug, as below. |
| Look for such buckets only when a scrape seems torn. | An ordinary series' appends tell no choice. The answer would depend on the order of requests, and summaries would differ from the exact path. |

**The first option, worked through** on the code, and not built. The bucket and the pair's buckets can arrive in four orders.

| order | what it takes |
|---|---|
| The bucket is defined while a sibling with replicas is live. | One look-up in a map. |
| A sibling gets its first replica while the bucket is live. | A search of the index, if that sibling has samples with no name. |
| The bucket has retired when a replica's backlog comes. | The histogram's search of the catalogs must take in series with no choice. |
| The siblings have retired when the bucket's late sample comes. | A search of the catalogs for each late bucket with no name, in any shard that has a pair. Every import would pay that. |

A shard's move, and series that are live at `upgrade finalize`, need the same again. With only the first two, the answer would depend on the order of arrival, which it does not today.
The level cannot be left out: near the bucket's horizon, a series with a choice retires by another rule (`agreedFrom`), so a node of 0.5.0 could free other slots than its peers.
That is a lot of risk for a bug that no running cluster has shown. Naming the sender avoids it.

**Test.** `TestKnownABucketThatOnlyASenderWithNoNameHasCanShowAlone`.
