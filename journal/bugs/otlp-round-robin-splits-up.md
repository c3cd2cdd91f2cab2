# Behind a round robin, a target's failed scrapes went to a second `up`

**Found by** the model that tested the third fixes to OTLP. [The rule about stale markers](otlp-dead-twin-comes-first.md) had caused it.

**How it showed.** After a target with `deployment_environment` in its `target_info` was back, `count(up)` was 2 and `count(up == 0)` was 1.

**Cause.** A first failure had to bring stale markers. But only one gateway gets those, in one request, and samples with their own times have none.

**Fix.** The order of the attributes says more. The receiver's own end with `url.scheme`, those of `target_info` follow, and processors append theirs (read in the receiver of 0.165).
A failure that lacks just the first attributes after the scheme needs no markers. Any other still does, since Kubernetes' discovery and other programs change the order. A good scrape at the time of such a failure shows a twin, and ends the exception.

**Test.** `TestAFailedScrapeNeedsNoMarkersToReachItsTarget` and `TestAGoodScrapeBesideAFailedOneShowsATwin`. The tests' resources now have a collector's order. They had a map's.

**What is left, and was right before.** A dead twin that lacks just its sibling's first added attribute spoils one scrape, or more while the gateway that gets its failures sees none of the good ones. No rule is right for both of these, which are the same bytes:
a collector adds `cluster` and a second one, without it, fails on the beat; a target has `cluster` in its `target_info`, gives its samples times, and fails. The second is plain use. `TestKnownADeadTwinCanPassForOneFailedScrape` shows the first.

**An option that lost.** What stands between the scheme and an SDK's `telemetry_*` is certainly the target's, so the instance could leave it out, with no memory. But two healthy targets that differ only there would then share their first points.

**Cost.** About 100 bytes more for each target that a gateway remembers (calculated).
