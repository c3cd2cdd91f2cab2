# The metrics of a stream that is set apart do not match each other

**Found by** the model that tested the senders last, as the second half of [the bug of a collector's upgrade](otlp-collector-upgrade-breaks-ratios.md). 0.2.0 has it too.

**How it shows.** `errors_total / requests_total` lacks a scope or a process that was set apart, unless it has `ignoring (otel_stream)`.

**Cause.** `otel_stream` is a hash of the whole stream, the metric's name and start time included.

**Not fixed.** I weighed a hash of the scope alone, and did not build it. It would rename every series that 0.2.0 has set apart, and would merge two spellings of one name in one scope, for which the label also serves.
It would not be enough either: each series is judged alone, so a metric that only the second scope has stays plain. For processes there is no common value to hash, since an SDK may give each instrument its own start.

Scopes [now have labels](../otlp-from-the-point.md), so only processes are left.

**An attempt that failed.** Every count got the earliest start among its sender's counts in the request. The ratio then had both processes. But that start changes whenever a request has or lacks the earliest instrument,
as when `errors` first counts or a collector splits an export. One process's `requests_total` became two series, and two processes' became four, which doubles a sum.

**No fix can be whole.** Four requests have `errors` with the starts 1.000 and 1.001 s, and `requests` with 1.002 and 1.003 s. Either pairing into two processes sends those bytes.

**Not tried.** Exports that arrive whole do link their instruments. To use that, a shard would have to keep each process's label, also through a restore, and decide once for all of its series which process keeps the plain ones.

**Tests.** `TestKnownTheMetricsOfAProcessThatIsSetApartDoNotMatch`. `TestAProcessKeepsItsSeriesWhicheverInstrumentsARequestHas` fails with the attempt.
