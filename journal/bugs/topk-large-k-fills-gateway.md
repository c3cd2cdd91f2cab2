# `topk by (pod)` with a large k outran its timeout and the gateway's memory

**Found by** the model that tested answers.

**How it showed.** `count(topk by (pod) (100000, a))` over 30,000 pods, with `timeout=5s`, got 503 after 13 s and took a gateway of 256 MiB to 443.

**Cause.** At each step Prometheus' engine makes a heap for each group, with room for k or for all series of all groups. It looks at no context meanwhile, and nothing charges that. Columns left it every k over 128.

**Fix.** Columns know the groups. They take any constant k where their sorted lists cost less than that room would. The tester's script then got 200 in under a second, and the gateway stayed at 126 MiB.
That left every expression that the engine evaluates for another reason, such as a computed k. There the aggregation is now replaced by a function of ours, which sorts each group at each step.

**Tests.** `TestALargeKTakesNoRoomInSmallGroups`, which allocated 794 MB before, `TestALargeKThatIsComputedTakesNoRoomInSmallGroups` and `TestAComputedKRanksAsInPrometheus`.

**Options that lost,** none of them built. Lowering k to the largest group still gives 2,000 groups of one series the room of one group of 2,000.
A bound from the leaves' labels would have to follow every operator, and a mistake would drop series. A charge that assumes a group for each series would refuse `topk by (job) (200, …)` over many series.

**Cost.** Where a few large groups leave such a `topk` to the engine after all, its operand is evaluated twice. The engine's three errors about k are repeated in our code.
