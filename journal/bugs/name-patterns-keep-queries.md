# A gateway kept the whole text of queries with a pattern of names

**Found by** a model that tested the limits.

**How it showed.** 2,677 queries of 240 kB, each with another pattern for `__name__`, took a gateway of 256 MiB past 640 MiB.

**Cause.** The record of what is read kept the parser's matchers and label names, which are slices of the query's text.

**Fix.** It keeps what it decodes from the pattern's own encoding, as it does after a restart. That encoding was already limited to 1 KiB.

**Test.** `TestAPatternKeepsNoPartOfItsQuery`.
