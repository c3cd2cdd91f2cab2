# A range that slid by milliseconds got a useless summary for each request

**Found by** a model that tested plan epochs. 306 requests of one script made 215 summaries, and none answered.

**Cause.** The planner counted requests by leaf and step, and lent that count to the window of each new phase. A costly miss needed no count at all.

**Fix.** A count is lent only within one fraction of a second. That alone is too little: by arithmetic, one in eight of 600 random requests shares its milliseconds with two others. So a range that slides at an odd fraction must also have it in three of the last 32 such requests for its leaf and step. Verbatim repeats and whole seconds count as before.

**Test.** `TestARangeThatSlidesByMillisecondsEarnsNoSummary` in internal/plan/planner. Without the fix it made 225 summaries in place of one.

**Still open.** Whole-second times with a step such as 1.637 s have a new phase each time too. They no longer waste summaries, but only a grid of 1 ms would serve them: `TestKnownWholeSecondsWithAnOddStepAreNotServed`.
1,637 and 1,000 have no common factor, so two such requests share no evaluation time unless they are a multiple of 1,637 s apart. The grid would compute 1,000 steps a second, where a ten-minute range that is asked for every 7 s needs 52.
