# A replica label overrode the name in the URL

**Found by** the model that tested the clients.

**How it showed.** Two Prometheus with different `?replica=` and the same `prometheus_replica` had every scrape stored twice.

**Cause.** The gateway took the label's name if there was one, so both were one replica.

**Fix.** The replica's id is a hash of both names.

**Test.** `TestTheLabelAndTheURLNameAReplicaTogether` in internal/write/route.

**Attempts and guesses.** Letting the URL win would merge two replicas that share a URL and differ by label.

**Cost.** Such a sender is a new replica after the upgrade, and takes over from its old name once.
