# A gateway hid a tenant's samples by a time that it had only guessed

**Found by** a model that tried to break [the one clock](../one-clock.md).

**How it showed.** A gateway that started on a machine two days ahead gave empty answers for 0.3 s. With another machine down too, it did so until that returned. Two days behind, it sent false alerts.

**Cause.** The floor did not wait for the nodes' clocks, and a guess that a tie left standing counted as known.

**Fix.** A query asks for the clocks first. Until most voters have shown the gateway's time, the floor goes by the map's clock, which is never ahead, and the gateway runs no rules.

**Cost.** In such a tie, samples can show for somewhat longer than the tenant's retention, and a query can wait a second for a silent node. If every gateway has started in it, no rule runs.

**Tests.** `TestAGuessThatATieLeavesIsNotAgreed`, `TestAKeeperDoesNotKnowTheTimeInATie`.
