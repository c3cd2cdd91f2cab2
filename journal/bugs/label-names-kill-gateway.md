# Labels with long names took a gateway past its memory

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** `label_replace` with a name of 100 KB, over 20,000 series, took a gateway of 256 MiB past 768 MiB in under 2 s. So did `label_join`, `count_values`, and a join that copies 60 stored names of 1 KB.

**Cause.** [The bound on made labels](label-replace-kills-gateway.md) counted their values only, but each series has its own copy of a name too. It also passed over a lone `count_values`, whose series the column evaluator took to have 128 bytes of labels.

**Fix.** A made label is charged with its name. The column evaluator counts the real size of each series that it makes.

**Cost.** A query with `count_values` makes one pass over its leaves' series.

**Test.** `TestTheNamesOfMadeLabelsAreCharged`.
