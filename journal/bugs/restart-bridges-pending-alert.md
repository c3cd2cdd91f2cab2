# An unrelated gateway's restart gives a false page

**Found by** the model that tested rules. One series of `queue` ended without a stale marker. 25 s later a gateway with another sender was stopped for 8 s. `sum(queue) > 50` held for 20 s, was false for 40 s, and held for 15 s. An alert with `for: 35s` fired, and one without `for` sent no all-clear.

**Cause.** The fix of [a false all-clear](gateway-restart-false-all-clear.md) let any series without new samples keep an alert, for three times the length of the silence and its back-off.

**First fix.** Once the gateway is back and its senders have had their time to try again, a series with no sample since the silence began keeps no alert. That does not apply to a silence that lasts a minute with its back-off, since its gateway may still be down.

**Cost.** A sender that backs off for longer than rules wait can get a false all-clear.

**Test.** `TestASeriesThatDoesNotComeBackWithAGatewayKeepsNoAlert`.

**Second fix.** Until then, which is 26 s for a stop of 8 s, the ended series is taken for one that is held up, so a lull within that time did not restart `for`. An outage did the same, and so did a gateway that never returned. Undoing the excuse would bring back the false all-clear. So the alert stays pending, but [cannot fire across that lull](silent-gateway-fires-pending-alert.md), and each such excuse begins a replay. By a final time it is known whether the series came back. If it did not, `for` restarts after the lull.

**Its cost.** A sender that comes back after rules have given it up restarts the `for` of alerts that were absent meanwhile. That does not apply behind a gateway that may still be down.

**Its tests.** `TestAnEndedSeriesBridgesNoLull`, `TestAFiringThatAnEndedSeriesHeldBackIsSent`.
