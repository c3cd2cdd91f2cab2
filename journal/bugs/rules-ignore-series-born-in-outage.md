# A rule does not wait if its selector was empty before the outage

**Found by** the model that tested clients. A series that exists only during a crash loop came in a backlog. It was never recorded, and nobody was paged.

**Cause.** A rule knew its senders only by the series that it read before the outage.

**Fix.** It also watches `up`, with each selector's matchers of `job` and `instance`.

**A first version** did so only for a selector that had been empty, so that the tenant's slowest sender would not stop all of its recording. It missed a first series that joined those of quicker senders. A wait is made up and a wrong sample is not, so that exception is gone.

**What is left.** A sender with no `up` that matches. Nothing that is stored says that it could have such a series, so a rule would have to watch every series of the tenant.

**Cost.** While senders are held up, rules also read `up`, in [queries that they share](watching-up-delays-pages.md). A recording rule with no matcher of `job` or `instance` waits for all of the tenant's targets. So do the alerts that read it, for up to 5 minutes. It also waits while a shard of `up` is down. After an outage, a rule with short windows trails its series for up to 2 minutes, as one with an instant selector does.

**A mistake on the way.** Watching `up` without asking whether it has series gave that trail to rules with no targets too, and existing tests failed.

[The repair of recorded samples](../repair.md) has since ended the case of a sender with no `up`.

**Tests.** `TestARuleWhoseSelectorWasEmptyWaitsForTheBacklogOfUp`, `TestRulesWaitForASendersFirstSeriesOfASelector`, and `TestKnownTheFirstSeriesOfASenderWithoutUpIsNotWaitedFor`. The first also showed that a rule's pause between attempts could outlast its wait, so that it never saw a backlog begin. It now looks once more.
