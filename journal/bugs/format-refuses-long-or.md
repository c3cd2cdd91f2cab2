# `format_query` refused a long chain of `or`

**Found by** the model that tested tenants. No release had it.

**How it showed.** 480 selectors (20 KB), or 300 (48 KB), got 422. They had been formatted in under half a second.

**Cause.** Each `or` is a level of nesting, and the [new bound](requests-that-cost-their-square.md) of 2³² lay below such lists.

**Fix.** The bound is 2³⁴, so any query of up to 64 KiB passes, even with 500 levels. It was removed once formatting had become cheap.

**Cost.** The worst request that passes does four times the work.

**Test.** `TestALongChainOfSelectorsIsFormatted`
