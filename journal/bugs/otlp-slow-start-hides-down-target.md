# A loopback target that comes up hides another's `up` of 0

**Found by** the model that tested [the fix for a new target's second scrape](otlp-new-pod-hides-down-target.md).

**To repeat it.** Send `up` by OTLP as a collector's Prometheus receiver does, for two targets of one job with `service.instance.id="localhost:9100"`. Only a success has a `host.name`.
a is scraped every 15 s from 0 s, fails eight times, and succeeds from 120 s on. b is scraped 7.7 s after a, and always fails. Ask for `absent(up == 0)` at each second.

**How it shows.** No target is down for 8 s from 120 s, and again from 135 s. That stays in history. There is no such hole if a is up all along, nor in 0.4.0.

**Cause.** Targets that have never been up share one `up` under the bare address. a's first success ends that series, though its last failure is b's.
[The second success asks again](otlp-reboot-leaves-up-0.md). `endsWithFailureBefore` then takes the interval from the shared series, where it is about half the true one, so b's failure passes for a's previous scrape.

**Fix.** The shared series' gaps no longer count as an interval. A first success ends it only if the last failure lies midway between that success and an earlier failure, to within 50 ms, or is the only one.
Otherwise the second success does, if no target has failed since the first and the last failure is on its beat.

**Cost.** After over 50 ms of jitter, a missed scrape, or a single failure among other targets', the 0 outlasts the first success by one interval.

**Open, with no fix possible.** A failure under the bare address, and a's first success 5 s later, are the same bytes in two histories:

| history | right answer |
|---|---|
| a is scraped every 5 s, and has come up | no `up` is 0 |
| b has failed its first scrape, and a is a new target | one `up` is 0 |

The same holds for longer histories in which b is scraped exactly midway between a's scrapes. We keep the first answer, since most targets start after their collector.

**Tests.** `TestATargetThatComesUpHidesNoOtherThatHasNeverBeenUp`, `TestASecondSuccessEndsFailuresThatWereOffTheBeat`, `TestKnownAFirstSuccessEndsAnothersOnlyFailure`.
