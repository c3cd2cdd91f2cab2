# A change of a label cost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** Under a quota of 10,000, a label changed on a Prometheus' 7,000 series, and 3,005 samples got 400. An edit of a rule's label did the same.

**Cause.** Senders put a scrape's stale markers after its samples, so they come in a later request.

**Why waiting cannot help.** A sender that gets 503 repeats that request, and never reaches the markers. And until they come, the change looks just like growth whose new series are listed first.

**Fix.** Before a 400, the tenant is counted at the new series' own time, without those whose next sample was due by then. If all of the request fits that way, it gets in [on probation](late-series-pass-the-quota.md).
The request's other samples are stored first, so growth within one request is still refused at once. A tenant whose excess is proved, or has lasted for three minutes, gets no such benefit.

**A replaced target.** The finder's `--rollout` lost 7,015 samples in two scrapes, also with the first form of the fix, in which any 400 ended the benefit. Hence the three minutes.
The new target's first scrape still gets 400 if it comes before the old one's next was due. Both then have series at that time, in Prometheus too, so the tenant is over its quota.
Letting in all that is not proved to be over would save that scrape. But then almost any excess would get in for an interval or two, so it was not done.
That stays open, since the old target's samples have stopped, and only series whose samples come are promised to count. Until its next scrape is due, a target that has gone looks like one that stays.
`TestKnownAReplacedTargetsFirstScrapeNeedsRoomForBoth` shows it.

**Cost.** Real growth can pass the quota for a scrape or two. A refusal takes one more look-up in those three minutes. The fix needs feature level 2.

**Tests.** `TestALabelChangeWhoseMarkersComeLastLosesNothing`, `TestSuccessorsGetInBeforeTheMarkersOfSeriesThatAreDue`, `TestOnlyAnExcessThatLastsEndsTheBenefitOfDoubt`.
