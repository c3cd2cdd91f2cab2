# An import without its external labels got past the guard

**Found by** the model that tested the operator's tools. K8, which the model that read the journal argued, is the same guard.

**How it showed.** After a rollout the guard probed only replaced pods, and `sum(up)` went from 25 to 50 with exit code 0.

**Cause.** It looked for the first 16 `up` series of one block, and finding none was a pass.

**Fix.** For each Prometheus, all targets of the newest block of which the cluster has any are joined with the cluster's, one request for each job. One target that is there only under further labels stops the import.
If no target is there, as when remote write drops `up`, the longest-lived series of each metric that the cluster has is compared.

**No fix is possible** for K8's other half. Before remote write has begun, neither the blocks nor the cluster hold the external labels.

**Cost.** A request for each job, or for each shared metric. An import is refused, with the flag that lets it through, if one of its targets has the labels of another Prometheus' target.

**Test.** `TestImportNoticesMissingExternalLabels`.
