# An import compares its targets with the cluster's in both directions

**The problem.** The check of external labels was too lax for [Receive](bugs/import-doubles-under-fewer-labels.md) and too strict for [a ruler](bugs/import-advice-strips-labels.md).

**The rule.** An import writes nothing if the cluster has one of its targets only with more or fewer labels, and no other blocks of the import account for that series.

| option | why not |
|---|---|
| Always drop `tenant_id` and `receive` | It merges Receive's tenants, and the names are only defaults. |
| Drop, for each sender, the labels that the cluster lacks | Any two Prometheus share `localhost:9090`. If one has no external labels, the other's history would be merged into it for good. A refusal costs one more command. |
| Check no block that states its labels | Remote write may add a label, and then the overlap doubles. |
| Tell senders apart by equal timestamps | Two Prometheus evaluate one rule at the same times, and a snapshot may end before remote write begins. |
| Let another source account for a series if its external labels would give it | A sidecar's blocks would then excuse Receive's blocks of the same Prometheus. So both must have the same labels in their index. |

**Two flags came of it.** `--label` holds for all blocks, so no advice was harmless for a bucket with several senders. `--only` selects one sender's blocks, and `--keep-labels` overrules the check without changing any label.

**What it costs.** A second Prometheus that shares a target with one in the cluster, and has a label that this one lacks, now needs `--keep-labels`.
Before remote write has begun there is still nothing to compare with, so the manual gives Receive's flags.
