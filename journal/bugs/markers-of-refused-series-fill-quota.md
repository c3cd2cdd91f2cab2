# The stale markers of refused series locked a tenant out

**Found by** the model that tested clients. 0.4.0 passes its script.

**How it showed.** After a runaway of 5,000 series was rolled back, a tenant with 305 series under a quota of 1,000 lost all new ones for over ten minutes.

**Cause.** A marker began a series that was never active, so each found room. They filled the bound of three times the quota until they retired.

**Fix.** For five minutes after a tenant has lost series to its quota, a marker for a series that is not live gets 400 too.
Otherwise it asks for room as before, since it may have overtaken its samples. Storing such markers uncounted would let a runaway of any size reach the nodes.

**Test.** `TestTheMarkersOfRefusedSeriesTakeNoRoom`.
