# A change of a label cost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** Under a quota of 10,000, a label changed on a Prometheus' 7,000 series, and 3,005 samples got 400. An edit of a rule's label did the same.

**Cause.** Senders put a scrape's stale markers after its samples, so they come in a later request.

**Why waiting cannot help.** A sender that gets 503 repeats that request, and never reaches the markers. And until they come, the change looks just like growth whose new series are listed first.

**Fix.** Before a 400, the tenant is counted at the new series' own time, without those whose next sample was due by then. If all of the request fits that way, it gets in [on probation](late-series-pass-the-quota.md).
The request's other samples are stored first, so growth within one request is still refused at once. A tenant whose excess is proved, or has lasted for three minutes, gets no such benefit.

**A replaced target.** The finder's `--rollout` lost 7,015 samples in two scrapes, also with the first form of the fix, in which any 400 ended the benefit. Hence the three minutes.

**Cost.** Real growth can pass the quota for a scrape or two. A refusal takes one more look-up in those three minutes. The fix needs feature level 2.

**Tests.** `TestALabelChangeWhoseMarkersComeLastLosesNothing`, `TestSuccessorsGetInBeforeTheMarkersOfSeriesThatAreDue`, `TestOnlyAnExcessThatLastsEndsTheBenefitOfDoubt`.

## A replaced target's first scrape

It still got 400 if it came before the old target's next scrape was due.

**No rule is exact.** Take two histories: in one the old target has gone, and in the other it stays. The sender's requests are the same up to the new target's first scrape, and a sender with one queue sends no more until that has a final reply.
The quota asks for 204 in the first and 400 in the second. So either samples are lost below the quota, or an added target passes it for a while. The second is the lesser harm.

**What was tried.** A Prometheus scraped three targets of 100 series every 10 s, for each of eight tenants with a quota of 330. All three were replaced in turn. For eight more tenants, one target tripled.

| rule | replaced: tenants that lost samples | tripled: tenants that passed the quota |
|---|---|---|
| before | 7 | 2, for a scrape or so |
| 503 for 22 s | 4 | 8, and still at the end. The held sender's series seemed to have ended |
| any series with an interval may have ended | 0 | 8, for a scrape or two |
| only for a new target (chosen) | 0 | 2, as before |

**Fix.** A claim names its series' targets, by `job` and `instance`. A target is new if none of its series with an interval is proved or due at the claim's time. That also holds after its other labels change, since Prometheus then scrapes it at another time.
A new target gets in on probation if it fits beside the series that are proved or have no known interval.

**A wrong first form.** Any eviction ended the benefit of doubt. But a pair's replicas learn of a replacement in turn, so the targets do overlap for a moment, and the next replacements then lost more than before.
With one replica 5 s late, 32 tenants lost 8,840 samples before the fix, and 10,795 with that form. A new target's eviction now ends nothing. They then lost 1,155, all in tenants whose targets had overlapped.

**Cost.** An added target can take a tenant to twice its quota. It was cut back after two to four scrapes' worth. Targets that each last for only a scrape or two can keep a tenant there. A claim in doubt takes one more look-up, with two new fields of level 2.

**Tests.** `TestANewTargetGetsInWhileAnotherMayHaveGone`, `TestAnOverlapOfTwoTargetsIsRefusedAndCostsTheNextNothing`.

## Three bugs that this caused

Models that tested the fix found them.

- A job pushed 60 series once, past the quota, as a new target. They counted for five minutes, and no review evicts a series that never writes again. So another target's changed series lost 1,140 samples.
  A new target's series now hold no place against others until their second sample. That model wrote the change. `TestOnePushOfANewTargetKeepsNoOtherSeriesSuccessorOut`.
- Open: if a label changes between an added target's first and second scrape, the successors are evicted first, as the last to get in. Each of three tenants lost 380 samples in 95 s.
  Numbering a new target at its second sample lost none, but one tenant's added target was then never cut back, for no known cause. The fix stays, since this takes a tenant that is over its quota, and the old loss took only a rollout.
  `TestKnownAnAddedTargetEvictsTheSuccessorsThatCameAfterIt`.
- Open: if the gateway restarts just after it has cut an added target back, that target stays, at 180 series under a quota of 110. Only its memory knew of the eviction, as with [late series](late-series-pass-the-quota.md).
  The fix stays, since lost samples are worse.

## Still open

Until its next scrape was due, a target that has gone holds its room against the growth of one that stays. A relabelled target is taken for one that stays if other series with its `job` and `instance`, such as a rule's, are due just then.
The table's third rule mends that, but lets every runaway in. `TestKnownATargetThatHasJustGoneLeavesNoRoomForAnothersGrowth`.

**Later.** [Headroom](../quota-headroom.md) replaced this mechanism, and ended what was still open here.
