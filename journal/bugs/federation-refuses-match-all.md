# Federation refused `{job=~".*"}`

**Found by** the model that tested clients and connectors.

**How it showed.** A scrape of `/federate` with that common selector got 400. Prometheus answers it.

**Cause.** Federation shared the look-ups' demand for a matcher that refuses the empty value. Prometheus makes it only for `series` and labels.

**Fix.** Federation parses its selectors without that demand.

**Test.** `TestFederationTakesASelectorThatMayMatchEverything`.
