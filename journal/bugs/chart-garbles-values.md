# The chart garbles large numbers, and misreads blank keys

**Found by** the model that followed up earlier reports. `2147483648` under `env` became `2.147483648e+09`. A blank `zones:` turned zones off, and other blank keys broke the template.

**Cause.** Helm reads every number as a float, and removes the default of a key that has no value.

**Fix.** Numbers are printed as integers, which is all that the schema allows. A blank key gives its default where that is empty, and is otherwise `required` by the schema, whose message names it.
A test of every key found five more that differed when blank, such as `retention:`.

**Tests.** `TestALargeNumberReachesItsVariableInDigits` and `TestABlankKeyGivesTheDefaultOrIsRefusedByName`.
