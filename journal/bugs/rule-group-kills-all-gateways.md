# A stored group of 20,000 alerts ended every gateway at every start

**Found by** the model that tested limits. Each alert read `ALERTS`. Gateways with 256 MiB passed 768 MiB while they compiled the group, and again after each restart.

**Cause.** Linking kept an entry for each pair of a reader and a possible writer. A group's labels were also copied into each rule, with no bound.

**Fix.** Links take memory and time in proportion to the rules. Selectors that agree on the labels which rules set share one ordered list of writers, and an input is a prefix of that list or of its reverse. A round goes through each list once. Once an index has made 16 comparisons for each rule and selector, a further selector counts as reading its whole metric. A namespace whose copied labels would pass 32 MiB is refused, and a stored one is logged and not run.

**What lost.** Finding the pairs anew in each round needs no memory, but 400 million comparisons. A chain in which each such rule waits only for its neighbours breaks when an alert goes ahead of a held-up rule.

**Tests.** `TestLinkingTakesMemoryInProportionToTheRules` and `TestAGroupsLabelsCountForEachRule` in internal/rules/ruleset.

**Cost.** Past that budget a rule may wait for a stalled rule that it does not read.
