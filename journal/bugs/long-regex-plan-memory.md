# Panels with long lists of values took members far past their memory

**Found by** the model that tested the control plane.

**How it showed.** 1,200 panels that each list 3,000 pods took a gateway of 256 MiB to 710 MiB and the controller to 422 MiB, while the plan's budget showed 3.5 MB.

**Cause.** A definition was in no budget, though every member holds it. The plan's history repeated each text in full, and the planner kept the leaves of its last hundred versions.

**Fix.** Definitions of 8 KiB or more claim a resource of their own in the planner's contest, of an eighth of the controller's or the smallest node's memory. History keeps 2,000 bytes of a text. The tables of demand are as in long-queries-fill-memory.md.

**Test.** `TestLongSelectorsHaveABoundedShareOfThePlan`.

**Attempts and guesses.** None failed. The planner does not know the gateways' memory, so one that is far smaller than the other members is not protected.

**Cost.** Such panels beyond that share stay on the exact path, and the plan says that its budget is full. An expression that several leaves share is counted for each.
