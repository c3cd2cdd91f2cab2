# Gateways told of their senders before the upgrade was finalized

**Found by** a model that read the changes since 0.4.0. No run showed a wrong answer.

**How it showed.** At feature level 1, a gateway's reply to another had the fields `senders`, `running` and `doubt`. A change of a message needs level 2.

**Cause.** [The fixes for held senders](j17-dips-from-held-senders.md) relied on 0.4.0 skipping JSON fields that it does not know.

**Fix.** `Ruler.Answer` fills them only from `level.Mended` on. They are always accepted. An empty report starts no wait, so the receiver needed no change.

**Cost.** Until `upgrade finalize`, a recording rule can record a dip when another gateway holds up a sender, as in 0.4.0. A gateway still waits for its own senders.

**Tests.** `TestAGatewayTellsOfSendersOnlyOnceTheUpgradeIsFinalized` and `TestNoRuleWaitsForAGatewayThatHasNotToldOfSenders`.

**Not changed.** The same reply has `holding` and `alert_bytes` at level 1, which 0.4.0 does not know either.
