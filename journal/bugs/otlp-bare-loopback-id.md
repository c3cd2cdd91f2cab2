# Hosts whose OTLP id was `localhost` were merged

**Found by** the model that tested clients.

**How it showed.** Two hosts sent `localhost`, `127.0.0.1` or `::1` as `service.instance.id`, each with its own `host.name`. They shared a series, and a `sum(rate())` of 2 read 90,916.

**Cause.** An id counted as a loopback address only if it had a port.

**Fix.** An id with no port is taken as the host, with or without brackets.

**Test.** `TestALoopbackIDNeedsNoPort` in internal/write/otlp.

**Attempts and guesses.** None failed.

**Cost.** Those series get another `instance`. CHANGELOG.md has the step.
