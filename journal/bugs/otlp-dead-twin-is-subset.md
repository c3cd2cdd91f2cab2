# A dead twin with fewer attributes made a healthy target's `up` flap

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** `up` was 1001010100101 for as long as the twin was down. 0.2.0 had two series.

**Cause.** The gateway gave a failure to any target that had all its attributes.

**Fix.** Not if the failure is off that target's beat, or its resource has been failing beside it. With no pod or host name, a failure that has an attribute which every known target lacks was taken for a process of its own. That [was undone](otlp-one-failure-moves-up.md), so it is open.
One that only lacks attributes is still open (`TestKnownADeadTwinWithNoHostNameSpoilsUp`): to its shard it is the same as a target with a `target_info` that fails at every other scrape. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestATargetThatWasNeverUpLeavesItsTwinAlone`.
