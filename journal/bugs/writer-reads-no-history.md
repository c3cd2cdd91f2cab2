# A Prometheus that read its own samples back got no history

**Found by** a model that tested connectors.

**How it showed.** With the Operator's external labels and Prometheus' default filter, all history was empty. With the manual's `filter_external_labels: false`, sums were doubled.

**Cause.** Prometheus adds a matcher for each external label, and writes had removed `prometheus_replica`. The doubling is Prometheus' own: without the filter its series come once with its external labels and once without.

**Fix.** A remote read with an equality on a replica's label also selects [the stream](pair-reads-back-its-twin.md) that a write with that label is stored in. Dropping the matcher would have been shorter, but a sender that keeps its label would get its twin's series, and
each of the Operator's shards the others'. The `prometheus_shard` that a write adds is taken off again, or Prometheus would count recent samples twice. The manual says which setting is for a Prometheus that writes.

**Test.** `TestASenderReadsItsOwnSeriesByItsExternalLabels`.
