# The metrics of a stream that is set apart do not match each other

**Found by** the model that tested the senders last, as the second half of [the bug of a collector's upgrade](otlp-collector-upgrade-breaks-ratios.md). 0.2.0 has it too.

**How it shows.** `errors_total / requests_total` lacks a scope or a process that was set apart, unless it has `ignoring (otel_stream)`.

**Cause.** `otel_stream` is a hash of the whole stream, the metric's name and start time included.

**Not fixed.** I weighed a hash of the scope alone, and did not build it. It would rename every series that 0.2.0 has set apart, and would merge two spellings of one name in one scope, for which the label also serves.
It would not be enough either: each series is judged alone, so a metric that only the second scope has stays plain. For processes there is no common value to hash, since an SDK may give each instrument its own start.

**Test.** `TestKnownTheMetricsOfAStreamThatIsSetApartDoNotMatch`.
