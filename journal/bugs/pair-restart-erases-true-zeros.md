# A standby that restarted during a true outage took out its last zeros

**Found by** the model that tested [a fix for false outages](pair-false-outage-after-shared-one.md), which caused it.

**How it showed.** A target was down for both replicas, and the standby then for eight scrapes itself. At 15 s, 7 of 20 series lost a true `up` of 0, with nothing in its place.

**Cause.** That fix made the writer's zeros tentative although the standby had last failed too. The standby's first success then withdrew those of the last interval and 5 s, when it had not been scraping.

**Fix.** That fix was undone. It came back once a 0 gave way [only to a success of its own scrape](pair-backlog-shortens-true-outage.md).

**Test.** `TestAStandbyThatWasDownRefutesNoZeroOfAnOutageThatItSaw`.

**Cost.** None measured.
