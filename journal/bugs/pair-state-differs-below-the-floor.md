# A deletion changed a pair's state on some replicas only

**Found by** the model that tested the core, as a lead from reading, beside [a related bug](early-retirement-splits-replicas.md).

**How it showed.** In a test of the store: after two deletions near the floor, one replica stored a standby's sample and the other left it out.

**Cause.** A deletion touched the series whose lives overlap its range. A replica that has dropped a series' expired samples has it begin later.

**Fix.** A paired series counts if its newest sample lies at or after the range's start, whenever it began. Such a deletion may take a checkpoint where it found nothing before.

**Tests.** `TestADeletionChangesAPairsStateWhateverIsHeldBelowTheFloor`. My first two choices of times showed nothing, and neither did 1,000 seeds of
`TestReplicasAgreeWhateverTheyStillHoldBelowTheFloor`, which finds the related bug in 173 of 200.
