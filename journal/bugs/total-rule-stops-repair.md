# Rules that only looked like loops got no repair

**Found by** a model that tested the rules.

**How it showed.** A total under its parts' name, or `load = sum without (instance) (load{instance!=""})`, left 20 of 20 samples without a backlog.

**Cause.** Twins are one unit, and a unit that read itself passed for a loop. The search for a result's labels did not know that `without` removes one.

**Fix.** A loop is one rule whose selector can match its own results. True loops within a group are repaired too, one time after the other. [The design](../repair-by-times.md) has the options.

**Test.** `TestRulesThatOnlyLookLikeLoopsAreRepaired`, `TestALoopIsRepairedInOrderWithFewRevisions` and `TestALoopIsRepairedSoonAfterALongBacklog`.
