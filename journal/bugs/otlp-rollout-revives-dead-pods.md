# A rollout gave new pods' failed scrapes to retired pods

**Found by** a model that tested [the fix for reboots](otlp-reboot-leaves-up-0.md), which caused it.

**How it showed.** 100 pods with sidecars were replaced, and each new one's first scrape failed. `up == 0` then listed 13 or 17 old pods.

**Cause.** A failure with no markers went to any silent target with its phase. At 15 s, each has one chance in 150.

**Fix.** That target must be the only silent one of its job and address. The script now lists no old pod with either seed, and the reboot's script still passes.

**Cost.** If several such hosts reboot at once, `up` is again both 1 and 0 for a while.

**Open.** The only silent target keeps its one chance in 150 for each newcomer, since a reboot sends the same bytes. The old bug came with every reboot whose collector was back first.

**Tests.** `TestARolloutGivesNoFailureToARetiredPod`, `TestKnownTheOnlySilentTargetTakesAFailureWithItsPhase`, `TestKnownAHostThatIsDownAfterARebootCanHaveTwoUps`.
