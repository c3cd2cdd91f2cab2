# Tenants, checked by a helper who did not write them

About half an hour, on local clusters of 1, 3 and 12 nodes. No request saw or changed another tenant's data. Two faults were mended, and the open ones are in
[known issues](../README.md).

## What was tried

| what | how | result |
|---|---|---|
| routes and tokens | 6,496 requests to 12 nodes: 44 routes of a gateway, and 7 each on a node and a controller, with 11 kinds of token and 11 headers such as `a\|b`, `/`, `=anonymous` and `../secret`. All had `all_tenants=true`. Each reply was searched for a third tenant's word. | The statuses are as documented. Nothing leaked. |
| equal answers | `TestATenantGetsWhatItWouldAlone` compares whole replies with those of a cluster that has one tenant: odd selectors through queries, look-ups, exemplars, pins and a deletion; remote write 1.0 and 2.0, OTLP, a pair. | fault 1 |
| Prometheus' suite and the engine's crossed tests | in a copy that was patched to run as the tenant `s.h(op` | Fault 1 failed 27 cases and 8 of 24 seeds. All pass now. |
| the corpus of 2,408 queries | as one tenant on three nodes, exactly and from summaries; as `a\|b` in the engine, exactly, and 1,031 random or chosen queries over three tenants | Prometheus' answers |
| 19 tests of pairs, imports, deletions, rules, summaries and stopped queries | end to end, in that copy | They pass. Two others fail there because `widen` and `status` use stored names, as documented. |
| rules | a recorded name or a namespace that spells another's prefix, `label_replace`, `query` in a template | confined |
| retention | set, raised and removed over a pinned and cached query, on two gateways | Queries and look-ups follow it. Backups and `status/tsdb` do not. |
| series quota | old samples, the default tenant, many replicas | 2,000 replicas of one series got in under a quota of 10. |

Not tried: floods, faults under load, tenants in the bucket, a real Alertmanager, a renamed default tenant, and the quota of samples beyond its existing test.

## Faults mended

1. **Warnings quoted the stored name**, such as `"__tenant__/shop/queue"`, where a window function met native histograms. Nodes gave Prometheus' functions the stored labels.
   The tenants' own tests had only floats.
2. **One tenant's deletions failed another's** with 503. A deletion gave way to any later one, which might be its own client's second try. Another tenant's cannot be that,
   so the primary now lets a deletion pass those, as it does a write.

For the second, b deleted ten times, each while a node was paused for 600 ms, and another client deleted ten times a second. Old and new ran alternately, three times each.

| the other client is | b's deletions that succeeded, before | after |
|---|---|---|
| tenant a | 0 of 30 | 30 of 30 |
| tenant b | 0 of 30 | 0 of 30, as intended |

A primary remembers only 8 KiB of deletions. By the code, more than that within one deletion's time still fails it. That was not run.
