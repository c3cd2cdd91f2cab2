# A standby that fails fast shows `up` as 0 beside slow scrapes

**Found by** the model that tested the other testers' leads.

**How it showed.** `up` read 0 for 20 s of every minute.

**Cause.** A failure waits only 10 s for the other replica's scrape.

**Open.** Two histories have the same samples: a's 1s every minute up to 540 s, and b's 0s up to 620 s.

| history | at | the manual asks for |
|---|---|---|
| a's scrape of 600 s takes 40 s | 630 s | only a's samples, since it has missed none |
| a died after 540 s | 675 s | b's sample of 620 s, since a's is over two intervals and 10 s old |

No function of the samples gives both. A failure could wait a whole interval if its replica's earlier ones were refuted, but that makes such a takeover an interval later.

**Test.** `TestKnownASlowScrapeLetsTheStandbysFailureShow`.
