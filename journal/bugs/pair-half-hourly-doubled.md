# A healthy pair counts twice at intervals of 30 minutes

**Found by** the model that tested senders.

**How it showed.** 912 scrapes summed to 1,613.

**Cause.** The window of 910 s holds no gap, so five minutes are assumed.

**Fix.** A sample with no neighbour in its window yields to a better replica's that is likewise alone, within 30 minutes. The script's sum is now 930, since a standby's last scrape shows until the preferred replica's next.

**Cost.** The choice now depends on the samples within 30 minutes, not 20. No shorter reach can do: at an interval of an hour, a standby's sample that is 30 minutes from the preferred one's
has the same 20 minutes around it as one whose preferred replica is dead. Only sparse streams load more. A backlog's writes count as rewriting a wider range.

**Open.** At intervals over an hour, [the same holds for any fixed reach](pair-histories-alike.md#the-reach).

**Tests.** `TestScrapesUpToAnHourApartCountOnce`, `TestAStandbyTakesOverHourlyScrapes`, `TestKnownScrapesOverAnHourApartCanCountTwice`.
