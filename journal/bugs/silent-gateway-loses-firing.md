# A firing behind a paused gateway was never sent

**Found by** the model that tested the wait for senders.

**How it showed.** A sender's gateway was paused for 25 s, and an alert's condition held for 12 of them. Every sample was stored in the end, but Alertmanager heard 0 of 6 firings.

**Cause.** An alerting rule's result counted as provisional only after an outage, so a silent gateway began no replay.

**Fix.** It is provisional whenever senders are in doubt. The rule still does not wait. Alertmanager now hears 6 of 6.

**Cost.** While the doubt lasts, alerting rules are evaluated twice, and ask how far their series have come.

**Test.** `TestAFiringBehindASilentGatewayIsSent`.
