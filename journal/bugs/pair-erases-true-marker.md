# A healthy pair lost a true stale marker of a series that comes and goes

**Found by** the model that tested the last fixes. At 15 s [a fix that was undone](pair-false-outage-after-shared-one.md) caused it. At 2 and 3 s it was older; 0.2.0 is right at 2 s.

**How it showed.** Both replicas end a new series, one sees it again for a scrape, and later it is back for both. The second marker is gone, so the series is in answers while neither had it.
The model of senders had no such series. In 4,000 new worlds of one, 290 kept it in answers for over an interval, at any age. The rule of 0.2.0 did in 8.

**Cause.** A success refuted any marker of up to an interval and 5 s before it, although its own replica had lacked the series then too. It did so in three places: `refute`, `successor`, and where the writer passes a standby's held marker.

**Fix.** A replica notes whether its unbroken scrapes follow its own marker, or nothing. Those refute no earlier marker. The first two places left 3 of the 290, and the third none of 20,000 worlds.
In 22 of those a marker is still left out where the series is back in less than an interval, against 334 under 0.2.0.

**A wrong guess.** I had blamed a young series' misjudged interval. That only widened the window, and is [a bug of its own](pair-brief-series-loses-markers-and-samples.md).

**Tests.** `TestAYoungSeriesThatComesAndGoesKeepsItsMarker` and `TestASeriesThatComesAndGoesKeepsItsMarkersAndSamples`. The finder's script passes at 2, 3 and 15 s.

**Cost.** One bit for each replica in a checkpoint. A writer's marker that comes just before a standby's first sample now stays, and the series is absent until that sample.
