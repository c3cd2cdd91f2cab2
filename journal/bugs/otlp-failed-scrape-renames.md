# A failed scrape renamed a loopback target that names its own host

**Found by** the model that tested senders, with a real collector.

**How it showed.** While the target was down, `up` was both 1 and 0, and its gauges went on.

**Cause.** [The earlier fix](otlp-up-split.md) took every attribute with dots for the collector's. Newer collectors copy a target's `host.name` with its dot, and a failed scrape lacks it.

**No function of one resource can be right.** A good scrape is the same bytes whether the target or the collector has named the host. If the target has, all hosts' failures are equal too.
So a function that joins those to their good scrapes gives all hosts one instance, also where the collector names them.

**Fix.** For a failed scrape of a loopback address, the gateway reads the job's stored `target_info` and `up`, and gives the failure the location of the target whose scrape was due.
A failure has stale markers exactly if the scrape before it succeeded, which keeps a twin that was never up from taking a healthy target's name. Unlike [the memory that was tried before](otlp-scraped-targets-again.md),
this is shared by all gateways, and outlasts their restarts. Good scrapes keep the names that they had. A target whose first scrapes fail has its bare address as `instance`, and that `up` is ended at its first success.

**Cost.** Up to two queries for a failed loopback scrape, and one when a gateway first sees such a target. If those cannot be answered, the request gets 503 and is sent again.

**A second fix.** A failure whose `up` and markers came in separate requests kept the bare address. Alone, that `up` cannot be told from a new twin's. But once both parts are stored it can:
whichever request ends last copies the reports to the markers' target, and then hides them under the bare address. That costs up to seven queries and two more writes for such a part.
A twin that scrapes in the target's very millisecond could have had its 0 copied over a true 1 that was still on its way, so nothing moves if the bare address already has that phase.

**Still open.** A failure that overtakes the failure before it keeps the bare address until the target's return.
The `scrape_` series of a target's first failures stay for five minutes.

**Tests.** failed_test.go in internal/write/otlp. `TestAFailureAndItsMarkersMayComeApart` has the second fix.
