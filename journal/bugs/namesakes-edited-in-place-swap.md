# Namesakes that are edited in place swap their alerts

**Found by** a model that tested the fixes of alerts. [An earlier fix](namesake-edit-false-all-clear.md) had caused it.

**Cause.** Among equally alike rules the first was taken, although the second had not moved.

**Fix.** At each degree of likeness, rules that have kept their place are matched first.

**Tests.** `TestNamesakesThatAreEditedInPlaceKeepTheirAlerts` in internal/rules/ruler.
