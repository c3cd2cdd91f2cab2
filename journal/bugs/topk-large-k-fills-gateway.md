# `topk by (pod)` with a large k outran its timeout and the gateway's memory (partly open)

**Found by** the model that tested answers.

**How it showed.** `count(topk by (pod) (100000, a))` over 30,000 pods, with `timeout=5s`, got 503 after 13 s and took a gateway of 256 MiB to 443.

**Cause.** At each step Prometheus' engine makes a heap for each group, with room for k or for all series of all groups. It looks at no context meanwhile, and nothing charges that. Columns left it every k over 128.

**Fix.** Columns know the groups. They take any constant k where their sorted lists cost less than that room would. The tester's script now gets 200 in under a second, and the gateway stays at 126 MiB.

**Test.** `TestALargeKTakesNoRoomInSmallGroups`, which allocated 794 MB before.

**Still open** where the engine evaluates the expression for another reason, such as a k that is computed: `TestKnownALargeKThatIsComputedTakesRoomInEveryGroup`.

**Options that lost,** none of them built. The engine takes k before it evaluates the operand, so a hook cannot lower it to the largest group. A bound from the leaves' labels would have to follow every operator, and a mistake would drop series.
A charge that assumes a group for each series would refuse `topk by (job) (200, …)` over many series.

**Cost.** Where a few large groups leave such a `topk` to the engine after all, its operand is evaluated twice.
