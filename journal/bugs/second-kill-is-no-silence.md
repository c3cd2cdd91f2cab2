# A gateway's second kill passed for no silence

**Found by** following a lead. A collector's gateway was killed twice, for 44 s each and 25 s apart, and pending alerts paged during the second silence.

**The wrong guess** was that the first silence's holes pass for the series' interval. A model of the collector's retries, with 1, 10 or unlimited consumers and scrapes of 1 to 15 s, gave no false page in 104 runs with two kills. The check for holes covers that case.

**Cause, by reading.** A silence counts only if the gateway had senders. A restarted process has none until one tries again, which can take longer than 25 s. Its second death then raised no doubt, and the first one's ran out meanwhile.
A test in which the sender stays away shows the false page. The real collector was not run again, so this may not be what the lead saw.

**Fix.** For two minutes after a restart, the other gateways take a gateway to have the senders that it had before.

**Tests.** `TestAPendingAlertWaitsForASenderWhoseGatewayIsKilledTwice`, `TestACollectorsGatewayThatIsKilledCostsNoPage`.
