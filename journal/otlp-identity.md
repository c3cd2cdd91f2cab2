# Keeping OTLP streams apart

Prometheus' translator keeps only `service.name`, `service.namespace` and `service.instance.id` of a resource on a series. Two hosts
without the id became one series with status 200, and a `sum(rate())` of 2 read 60,421. Reading the translator for more of the kind
found that it also drops the scope, overwrites a point's own `job`, `instance`, `le` and `quantile`, stores a point with no value as 0,
and fills the time between a resource's first and last point with `target_info` every 150 s. From a timestamp of 0 that is 12 million samples.

For resources the choice is stateless, since any gateway may get any request. None of the options was a matter of speed, so none was timed.

| option | verdict |
|---|---|
| promote every resource attribute | apart, but 15 to 40 more labels on every series, and every OTLP series is renamed |
| a hash label on every series | renames the series of senders that do nothing wrong, and `on (job, instance) target_info` still sees duplicates |
| refuse a resource with no id | loses the samples of most SDKs' defaults |
| **derive `instance` when the id is missing or a loopback address** | chosen: joins with `target_info` and `by (instance)` work, placement spreads the hosts, and senders with an id see no change |

The hash covers all attributes, since two processes of one host may differ only in `process.pid`. A changed attribute then starts a new
series, which `rate` handles and a merge would not.

Scopes first got labels only for a name that one request had in two of them. A collector that cut its batch between the two defeated that.

| option for scopes | verdict |
|---|---|
| label every scope | stateless, but renames every OTLP series, and one-to-one joins across libraries stop matching |
| a gateway remembers which names are shared | several gateways, or one that restarts, merge samples until they have seen both |
| **the shard remembers which scope wrote a series first** | chosen. It is the state that [pairs](pairs.md) already have. Another scope is told so, and its sample is sent again with its labels |

That costs each OTLP series a pair's state without its replicas, and a sender with such a clash a second round for each export. The survey's OTLP case took 19% more CPU, in one run. The version is no part of a scope's
identity, or each upgrade of a library would count its gauges twice for five minutes. So two versions of one library in one process are apart only in requests that have both.

What remains: senders with equal resources, or one real id between them. Only their start times differ, and those are per stream and absent from gauges.
