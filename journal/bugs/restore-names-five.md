# A restore named only five damaged files

**Found by** the model that tested the operator's tools.

**How it showed.** Five of eight damaged parts were named. **Cause.** The error was cut to five. **Fix.** It names all, at no cost but its length.

**Test.** `TestEveryDamagedFileIsNamed`.
