# A deletion took memory for each selector times each series

The test that grows each kind of entry found it: 200 selectors over 2,000 series allocated 302 MiB, where one selector took 3.5. A request may have 500.

**Cause.** Each selector's keys were appended to one list, which was then tripled, and only then were repeats dropped. All of that was held at once, on every replica.

**Fix.** The keys go into a set. Each selector still takes its own pass over the series that it selects.

**Test.** `TestSelectorsThatOverlapKeepEachSeriesOnce`
