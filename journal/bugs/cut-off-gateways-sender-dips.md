# Rules do not wait for a sender whose only gateway is cut off

**Found by** the model that fixed [the opposite bug](cut-off-gateway-stops-recording.md), which caused it. With nine nodes, three gateways and a cut of 50 s, 120 of 360 recorded samples were wrong.

**Cause.** A gateway that was out of service no longer made an outage, whether or not senders used it.

**Fix.** A gateway tells the others that it holds up a sender's write, for as long as that sender may be backing off: 10 to 70 s. They take that for an outage, also if it has lost shard 0. Until an upgrade is finalized they believe any stuck gateway, as 0.4.0 did. The cost: a sender that turns to another gateway also makes a short outage.

**Tests.** `TestRulesWaitForASenderWhoseOnlyGatewayIsCutOff` in internal/rules/ruler; `TestOnlyASendersWriteCountsAsHeldAndOnlyWhileItMayBeRepeated` in internal/write/route.
