# A standby that fails fast showed `up` as 0 beside slow scrapes

**Found by** the model that tested the other testers' leads.

**How it showed.** `up` read 0 for 20 s of every minute.

**Cause.** A failure waited only 10 s for the other replica's scrape, which may take a whole interval.

**Fix.** A 0 waits for a whole interval if its replica was already failing at the other's last success. Successes, first failures and stale markers wait as before.

**Cost.** These two histories have the same samples: a's 1s every minute up to 540 s, and b's 0s up to 620 s.

| history | b's 0 of 620 s is |
|---|---|
| a's scrape of 600 s takes 40 s | false |
| a died after 540 s | the newest news |

So any fix shows the 0 later in the second. It now shows with b's next scrape, and queries lack no sample of b's for over two intervals.
But the newest `up` in answers can then be three intervals and 10 s old. That takes a standby which cannot reach the target, and then the preferred replica's death.

**Options that lost.** Making every failure wait so long would delay the alert when one machine takes a replica and its targets with it.
Showing the 0 at 665 s, as a delayed marker is, would put a value at a time when nobody scraped.

**Still open.** The standby's first failure has no earlier one to go by, so it shows until the slow scrape arrives. `TestKnownAStandbysFirstFailureShowsBesideASlowScrape`.

**Tests.** `TestASlowScrapeHidesTheStandbysLastingFailure` fails without the fix. `TestAFailingStandbyTakesOverWithinTwoIntervals` bounds the cost.
