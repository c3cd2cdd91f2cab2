# The meter of templates refused harmless formats

**Found by** a model that tried to break the fixes of rules. The meter had brought it in.

**How it showed.** An annotation with `%%22123456789012`, or with `%-*s` in a loop over 40 series, became an error's text.

**Cause.** Digits after `%%` passed for a width, and each `*` was charged a megabyte.

**Fix.** `%%` ends a verb, and a `*` is charged the largest integer among the operands.

**Also found,** by reading: a `continue` in an inner loop's `else` skipped the count of depth, so 200 of them failed the text. It now counts the loops that it leaves.

**Test.** The table of texts in `internal/rules/eval/meter_test.go` that must expand as in Prometheus. Also `TestAContinueInAnInnerLoopsElseIsNoNesting`.
