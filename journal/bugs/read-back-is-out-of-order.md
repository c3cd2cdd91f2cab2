# A Prometheus that read its own samples back counted a series twice

**Found by** the model that tested [that fix](writer-reads-no-history.md), which brought it to the Operator's users.

**How it showed.** With `requests{method}` and `requests{method,path}`, `sum` gave 12 for 11, and `rate` failed on a duplicate.

**Cause.** Prometheus takes its external labels off what it reads, and merges the rest as if it were sorted. `{method,path,prometheus}` sorts before `{method,prometheus}`, but after it without that label.

**Fix.** A read that names a replica is sorted without the labels that are known to be external: the replica's, `prometheus`, and those after the replica's, since Prometheus appends them in order.
The gateway sorts up to 256 KiB at once. Of a larger read, a first pass keeps the series that come too late, and a second sends them in place.

**Other options.** Another order of pages would need one pass, but a new message, and so would not work before `finalize`. Holding the whole read would refuse large ones.
Leaving out every label with an equality is wrong, since Prometheus keeps those that its user wrote.

**Cost.** Such a read of over 256 KiB is fetched twice, and its late series must fit in one query's memory. If a new series upsets the order between the passes, the read fails.

**Still open.** Nothing in a request tells other external labels, such as a lone `region`, from a user's matchers. A client that accepts only `SAMPLES` sorts again itself, with its labels.

**Tests.** `TestWhatAReplicaReadsBackIsSortedWithoutItsExternalLabels`, and for what is open `TestKnownWhatAPrometheusWithNoReplicaLabelReadsBackIsOutOfOrder`.
