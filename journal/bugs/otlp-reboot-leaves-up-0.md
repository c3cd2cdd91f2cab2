# After a reboot, a loopback target's `up` was both 1 and 0

**Found by** a model that tested clients, with a real collector.

**How it showed.** The collector came back before its target, and `up == 0` went on after the target had returned.

**Cause.** A failure after a success had to bring stale markers to get its target's name, and a new collector has none.

**Fix.** It needs none if the target has missed a scrape and the failure keeps its phase to within 50 ms. The gateway looks back at least 15 minutes, not 10.
After a longer silence the series is new to it, and the target's return ends the other `up`.

**A second fix.** Where the failures kept the bare address, their 0 outlasted the target's return, since only a series that was new to the gateway looked for it. From level 2 the shard reports any `up` that follows a gap.

**Open, with no fix possible.** Until the target returns, it can have both its last 1 and a 0 under the bare address. Hosts a and b send four good scrapes and fall silent, and then a failure comes with a's phase and no markers:

| history | right answer |
|---|---|
| a has rebooted, and its collector is back first | a is 0 |
| a was retired, and a new host c has its phase | a is not 0, and a nameless target is |

The bytes are equal, and [the other choice](otlp-rollout-revives-dead-pods.md) was tried. With one silent target the same two histories make the opposite mistake.

**Tests.** `TestATargetKeepsItsUpThroughAReboot`, `TestHostsThatRebootTogetherLeaveNoUpOfZero`, `TestKnownAHostThatIsDownAfterARebootCanHaveTwoUps`.
