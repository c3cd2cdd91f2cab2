# Annotations still take gateways past their memory

**Found by** a model that tested the fixes of limits. Three small files each took two gateways of 256 MiB past 768.

**Cause.** The spare 8 MiB were for each rule. A constant text was copied for each alert, with no charge. A width in `printf` counted once, although it pads each series of a query.

**Fix.** Every annotation is charged to [the alerts' budget](alert-storm-kills-gateways.md), and is cut if that is full. A width counts for each piece of its operand. The three cases took 234, 207 and 38 MiB.

**Tests.** `TestLongAnnotationsKeepToTheBudget` in internal/rules/ruler; `TestAWidthCountsForEachSeriesThatItPads` in internal/rules/eval.
