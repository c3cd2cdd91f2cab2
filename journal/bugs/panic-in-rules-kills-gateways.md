# A panic in compiling or scheduling a rule would end every gateway

**Found by** a model that read the code. It knew of no input that panics.

**Cause.** Only a rule's evaluation had a recover. Rules are stored, so each next owner would have panicked too.

**Fix.** A panic in a round shows as the error of its rules, which try again after 8 s. One in compiling stops that namespace until it is loaded again.

**Tests.** `TestAPanicInARoundFailsOnlyThatRound` and `TestAPanicInCompilingStopsOnlyItsNamespaceUntilThatIsLoadedAgain` in internal/rules/ruler.
