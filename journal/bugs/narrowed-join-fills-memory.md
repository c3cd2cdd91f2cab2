# A narrowed join on long values took the gateway past its memory

**Found by** a model that tested the shortcuts of the read path.

**How it showed.** Eight panels joined on a label of 8,000 bytes with 250 keys. Their second load took a gateway of 768 MiB past 960.

**Cause.** The keys were joined into one expression of megabytes, which the gateway and each node compiled. Shared rounds did the same with their filters.

**Fix.** Both use `pattern.OneOf`, and [a list is never compiled](all-hosts-variable-fills-nodes.md). The join is still narrowed, and the case's gateway peaks at 225 MiB.

**Test.** `TestAListIsNeverCompiled`, whose list `OneOf` makes.
