# A healthy sidecar's second scrape ended another target's `up` of 0

**Found by** the model that tested the changes to OTLP.

**How it showed.** Two collectors of loopback targets began together, and one target was down. `up == 0` found nothing for 12 s.

**Cause.** [A second sample counts as following a gap](otlp-reboot-leaves-up-0.md), and any lone failure between the two passed for the target's own.

**Fix.** It no longer does. A target's own failure after a success comes with stale markers, and so has its name.

**Wrong guess.** A look at the phase is not enough. With successes at 0 and 15 s, a failure at 12 s fits an interval of 3 s.

**Cost.** A collector that restarts after exactly one scrape, and then fails exactly one, sends the same bytes. Its 0 stays under the bare address for five minutes.

**Test.** `TestANewTargetsSecondScrapeEndsNoOthersFailure`.
