# Naming the replica label

**The problem.** Thanos' guides call the label `replica`. Such a pair counted twice, and only `__replica__` and the Operator's labels could name a replica.
`replica` cannot join those by default, since databases' exporters use it to tell different series apart. So it is the gateway's `--replica-label`.

**Gateways that differ.** They do at least during the restart that adds the flag. If one drops the label and another keeps it, a sender behind a load balancer writes each series under two names.

| option | verdict |
|---|---|
| Each gateway follows its own flag, and `status` warns. | Sums are wrong for as long as they differ, and stay so in history. |
| A gateway that differs refuses to start. | The flag could never be added without stopping all of them. |
| A setting of the cluster, with a command. | It needs a new register, and a first write could come before it. |
| **Each gateway's record in the map has its flags, and all follow the union.** | They change within a heartbeat of each other. A label goes once no gateway in the map has it. |

A gateway adds its own flags, which a saved map may lack. 0.5.0's gateways cannot follow, so no flag holds before level 3, and `status` says so. That also keeps the way back.
A gateway knows a series by its bytes as sent, so that key now includes the labels. Otherwise a known series would have kept its old name.

**Imports.** The command asks the gateway for the labels. Without them it would take Thanos' blocks for samples with no replica's name, and its check of external labels would find no series to compare.

**Left.** What was stored keeps its label, and gets no stale marker, so a live pair counts beside its successor for five minutes. A cut-off gateway with no flag follows the last map that it saw.

**Tests.** `TestAllGatewaysFollowOnesReplicaLabel`, `TestAnImportFollowsTheReplicaLabels`.
