# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and why we chose. Entries are not
kept up to date. [docs/](../docs/architecture.md) describes the product as it is.

| area | entries |
|---|---|
| plans | [plan epochs](plan-epochs.md), [adopting a version](plan-adoption.md), [demand and the planner](planner.md), [the planner against other policies](planner-replay.md), [the miss storm](storm.md) |
| summaries | [late data](summaries.md), [shared upkeep](shared-upkeep.md), [sketches](sketches.md), [a summary for every form](every-form.md) |
| reads | [splitting](splitting.md), [kernels](kernels.md), [the exact path](exact-path.md), [gathering](gather.md), [subscriptions](subscriptions.md), [what a frame costs](messages.md), [the result cache](result-cache.md), [one cache for all gateways](one-cache.md), [crossing features](crossing-features.md), [admission](admission.md) |
| writes | [the gateway's write path](ingest.md), [the specifications, and pairs](specifications.md), [replication](replication.md), [its simulation](simulation.md) |
| storage | [the store](store.md), [block encodings](block-encoding.md), [backup](backup.md) |
| the cluster | [series to shards](series-placement.md), [shards to nodes](placement.md), [the controller](controller.md), [100 to 1,000 nodes](fleet.md), [separate machines](scale.md), [fencing](fencing.md), [rolling restarts](rolling-restart.md) |
| faults | [real processes](faults.md), [a slow disk](slow-disk.md), [overload](overload.md), [bulk replies](bulk-replies.md), [shared cores](shared-cores.md), [ingest first](ingest-first.md), [the independent check](independent-check.md), [the soak](soak.md), [the check on separate machines](separate-machines.md), [end-to-end tests](acceptance.md), [a new user's trial](new-user.md) |
| speed | [the workload](workload.md), [the baseline](baseline.md), [comparing with peers](peers.md), [what each layer earns](layers.md), [going wide](survey.md), [refreshes](refresh.md), [wide panels](wide-panels.md), [giant panels](giant-panels.md), [gzip](gzip.md), [the highest query rate](query-rate.md), [memory](memory.md), [a node's footprint](footprint.md) |
| the code | [a review of the design](design-review.md) |
