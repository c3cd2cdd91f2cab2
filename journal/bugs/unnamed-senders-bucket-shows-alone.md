# A bucket that only an unnamed sender has can show alone (open)

**Found by** a model that tested pairs, which added buckets that come and go to the store's model. In one of 120 worlds, a scrape showed its new bucket while `le="1"` and `+Inf` were hidden. It was not shown on a running cluster.

**Cause.** The store leaves a bucket out of its histogram's choice if no named replica has written it. With such buckets left out of the model too, all 120 worlds agree.

No fix was tried. One attempt at a small test did not show the bug.
