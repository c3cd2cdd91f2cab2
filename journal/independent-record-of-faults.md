# An independent check of seals, and a record of clients under faults

A model that wrote none of the code under test did this.

## Seals

[Seals](outages.md#starting-after-a-careful-stop) came with a rule in `fence`: a new leader changed a view of two once it had heard all nodes but one.
These cases were forced in `internal/write/sim`, with no gateway as a witness. In each, a shard went on without an acknowledged write.

| case | in the fault model | what was done |
|---|---|---|
| The controllers commit a view of two and go down before any node hears of it. A node is sealed, restarts, acknowledges writes in the view of three, and gets its sealed folder back. | yes | A seal counts only once its view has opened. A random mix of such faults failed 6 of 3,000 seeds before, and none of 12,000 after. |
| One copy is cut off, the other goes on with a new node, and the controllers go back to before that node joined. | no, but 0.3.0 waited | The rule was narrowed to restarts. |
| The same with a sealed copy (13 of 20 seeds), or with a known third node whose disk is then emptied (11 of 20). | no, but 0.3.0 waited | The rule was removed: none of 20. |

To those who are up, the last case looks just like a clean stop with one node missing. Asking the third holder does not help: it has its own folder, and was cut off while the shard went on.
So that start waited again, until views got [arbiters](arbiters.md).

## The warning with no controller

On three nodes as processes, at a921f346, five kinds of query and three look-ups had the warning 75 s after the controllers had lost their quorum with a node dead. They also had it 6 s after a node was paused under long-paused controllers.
They had none at 50 s, none with every copy up, and none 12 s after the controllers were back.

## The record

A recorder outside the repository ran three controllers, two gateways and the nodes as processes behind proxies. It dealt kills, pauses, cuts, old and empty disks, damage and decommissions, and logged every request and reply.
The load had remote write 1.0 and 2.0, native histograms, late samples, a pair, OTLP, deletions and 64 panels. Each answer was compared with Prometheus' engine over what had been acknowledged before the query. At the end everything was read back through different replicas.

The recorder was written for 0.3.0, and changed as follows. It caught all nine errors that were then planted in a record.

- A pair's write must get 204. Every sample of the preferred replica must show, and the standby's only in holes, at the latest once the hole has closed or is 14 s old. `dedup=false` must show both.
- Every OTLP series has `otel_scope_name`.
- One more fault stops everything node by node, and keeps the sealed folders as old disks.

| commit | seed | nodes | faults | answers | wrong or lost |
|---|---|---|---|---|---|
| 4af14403 | 8101 | 5 | 41, one at a time | 16,830 | none |
| 4af14403 | 8102 | 5, with 31 million more samples in 96 MiB each | 62, overlapping | 15,760 | none |
| 4af14403 | 8103 | 12 | 62, overlapping | 16,116 | none |
| 4af14403 | 7006 | 5, with a retention of 4 minutes | 54, overlapping | 12,897 | none |
| 4af14403 | 7009 | 4 | 19 stops, old disks and others, overlapping | 6,789 | none |
| ad53ee06 | 8106 | 6 in three zones | 32, overlapping | 7,693 | none |
| 4af14403 | `chaos --scale 0 --calm 5s --seed 8104` | 6 | 44 | 16,730 | none |
| 4af14403 | the same with `--seed 8105 --count 30` | 6 | 30 | 10,985 | none |

Up to seven runs shared six cores. Samples in flight or at the retention floor left 2.2% of points undecided with seed 7006, and under 0.1% in the recorder's other runs. Two runs did not pass, and were not repeated:

- With seed 8101, one write got 503 during one node's fault, because its shard took a deletion while it waited, as the manual says it may. Three earlier runs had the same within 3 s of a gateway's pause, and one a refused deletion. 0.3.0 has these refusals too.
- With seed 8104, `kill-node` missed the target for the panels' p99: 240 ms, against 49 ms before any fault. The cause was not sought.

Seeds 7006 and 7009 had been started before. Those runs broke off, on a nil pointer in the recorder or a port that was in use, with no wrong answer until then. The runs above had their own network namespaces.

Not checked: rules, exemplars, sketches, overload and limits, wrong clocks, power loss, backups, upgrades, security, the command line, and a pair's stale markers and histograms.
