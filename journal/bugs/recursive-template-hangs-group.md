# A template that recurses inside `range` hangs its group

**Found by** a model that tested the fixes of limits. The group was 201 s behind although its file had been corrected.

**Cause.** By reading: Go's templates fail only at a depth of 100,000, and each `range` then panics again, which takes quadratic time.

**Fix.** Loops and calls may nest 200 deep.

**Tests.** `TestARunawayTemplateFailsAlone` in internal/rules/eval.
