# Nested label_replace took a gateway to any amount of memory

**Found by** the model that tested under stress.

**How it showed.** Three calls, each with `$1` a thousand times, asked for a label of 10 GB and ignored the timeout.

**Cause.** Neither evaluator limits or charges what `label_replace` and `label_join` make.

**Fix.** Before either runs, the lengths of the labels in the leaves' results are carried up the expression as upper bounds, and charged. A value that could pass 4 MiB gets 422. Groups that lie side by side count once, so long chains of ordinary calls do not add up.

**Test.** `TestLabelsCannotGrowWithoutBound`.

**Attempts and guesses.** A bound from the text alone must assume 16 KiB for every stored value, and would refuse ordinary chains. A hook around the operand, as for `count_values`, would change the order in which the engine meets series.

**Cost.** A pass over the leaves' labels for each label that such a call reads. Slow expressions have [an entry of their own](slow-label-replace-outlasts-timeout.md).
