# The repair made a right running total wrong, if an earlier rule had the same name

**Found by** a model that tested the changes to rules. With no late sample, the first sample of the second total grew at each repair, without end. It came with the repair of loops, and was never released.

**Cause.** The repair hides from a rule its own result of that very time, unless an earlier rule may own the series. With no `labels`, that one may own all.

**Fix.** Such a loop gets no repair, as before, and `rules list` says so. **That stays open.** A whole fix would evaluate twins in order, each over the new results of those before.

**Tests.** `TestTwinsThatEachReadThemselvesCountEachTimeOnce` and `TestKnownTwinsThatEachReadThemselvesGetNoRepair`.
