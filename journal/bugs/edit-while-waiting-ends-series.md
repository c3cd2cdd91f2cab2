# A group that is renamed while it waits gets holes

**Found by** a model that tested the fixes of alerts. 8 series were absent for up to 9.5 s, and 8 alerts fired falsely.

**Cause.** A removed rule's series were ended by the clock, although their successor was waiting.

**Fix.** They are ended only once each new rule of that metric has made its first evaluation.

**Tests.** `TestAGroupThatIsRenamedWhileItWaitsLeavesNoHole` in internal/rules/ruler.
