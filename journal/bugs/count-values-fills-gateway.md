# One graph of count_values took a gateway to five times its memory

**Found by** the model that tested under stress.

**How it showed.** `count(count_values("v", g))` over 1,200 noisy series took a gateway of 256 MiB to 1,270 MiB.

**Cause.** Prometheus' engine gives each output series room for every step and counts only its points. The column evaluator had fixed limits, whatever `--memory` was.

**Fix.** The operand passes through a function that charges for each new pair of group and value, before the engine makes any series. Over the limit the range is sliced. The column evaluator takes its limits from the query's.

**Test.** `TestCountValuesIsChargedForItsSeries`.

**Attempts and guesses.** Charging the worst case beforehand would have sliced, or refused, the usual `count_values` of a few versions. The first fix left out the column evaluator's own `count_values`, which the test showed.

**Cost.** One more copy of the operand when the engine runs `count_values`.
