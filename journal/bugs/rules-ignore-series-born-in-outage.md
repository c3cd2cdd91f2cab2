# A rule does not wait if its selector was empty before the outage

**Found by** the model that tested clients. A series that exists only during a crash loop came in a backlog. It was never recorded, and nobody was paged.

**Cause.** A rule knew its senders only by the series that it read before the outage.

**Fix.** For such a selector it watches `up`, with the selector's matchers of `job` and `instance`.

**Not chosen.** All rules watching all of `up`. The tenant's slowest sender would then stop all of its recording.

**What is left.** A sender with no `up`, or one whose first series joins a selector that has only quicker senders' so far.

**Cost.** One count for each selector when senders are held up. A recording rule with an empty selector and no `job` waits for all of the tenant's targets.

**Tests.** `TestARuleWhoseSelectorWasEmptyWaitsForTheBacklogOfUp`, and `TestKnownASendersFirstSeriesOfASelectorIsNotWaitedFor`. The first also showed that a rule's pause between attempts could outlast its wait, so that it never saw a backlog begin. It now looks once more.
