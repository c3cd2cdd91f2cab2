# An OTLP attribute was taken for the name of a pair's replica

**Found by** the model that tested clients.

**How it showed.** Of 20 points that differed in `prometheus_replica`, 10 were stored, in one series without that label. Each reply was a plain 200.

**Cause.** The gateway cut replica labels out of every kind of request. OTLP's reply has no way to say that a sample was left to another replica.

**Fix.** An OTLP request keeps those labels like any other.

**Test.** `TestAnAttributeNamesNoReplica` in internal/write/otlp.

**Attempts and guesses.** Honouring pairs for OTLP was the other choice. A collector that watches two Prometheus servers sends two things, not one twice.

**Cost.** Such series gain a label. CHANGELOG.md has the step.
