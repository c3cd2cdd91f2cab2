# A healthy pair counts twice at intervals of 30 minutes

**Found by** the model that tested senders.

**How it showed.** 912 scrapes summed to 1,613.

**Cause.** The window of 910 s holds no gap, so five minutes are assumed.

**Open.** No fix has been tried. A longer reach also changes which copies must agree on a series' newest time, so it needs a level.

**Test.** `TestKnownHalfHourlyScrapesCountTwice`.
