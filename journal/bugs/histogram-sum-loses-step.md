# `histogram_count(a + b)` lost the step at which `a` restarts

**How it showed.** `103 109 _ 35 40`, with a warning of conflicting counter resets. 0.2.0 had the missing 30.

**Cause.** Prometheus' engine evaluates such a query from raw samples, so that it has [the warning](k9-warnings-differ.md). Its binary operator returns that warning as an error, and the
caller drops the sample. Our tests compare with the same engine, so they agreed with the mistake.

**Options.** Prometheus 3.17 has the fix, but one of its dependencies was not available to us. A patched copy of the module would be the largest thing in the tree. Clearing all marks keeps the values and loses the warning.

**Fix.** Both operands pass through a function of ours. It finds the pairs whose marks collide, raises the warning, and unmarks one of the two. The tests' oracle takes its values from a second run with no marks.

**Wrong guess.** I first charged the query for the left operand's marks and kept them to its end. A gateway of 1 MiB then gave up a warning that it used to find. They are now let go step by step.

**Test.** `TestASumOfTwoHistogramsKeepsTheStepAtWhichOneRestarts`, with values worked out by arithmetic.
