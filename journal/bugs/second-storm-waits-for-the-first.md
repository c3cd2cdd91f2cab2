# A second miss storm waited for the first one's summaries to count as unused

**Found by** a model that saw a second storm only 65% served, with the budget full. Its run was not repeated. The planner's model showed the like.

**How it showed.** 5,000 costly panels, at 3,000 requests a second, filled the budget for 90 s. As many others began as those stopped, and were 83% served after a minute. Panels that needed three misses were 100% served.

**Cause.** A summary counts as unused after half as long again as its usual pause. One that a single miss has earned shows no pause, so it was given a minute. That guess then faded by only a quarter
of the time that passed, however often the summary was used.

**Fix.** Each use that comes sooner takes a quarter off a guessed pause, until a real one is as long. The same storm is then 100% served after 50 s. At 500 a second the share after a minute went from 39% to 96%.

**Test.** `TestASecondStormIsServedThoughTheFirstHasFilledTheBudget`. Nothing was run on real processes.

**Cost.** Where the budget is full, a new panel that is loaded several times at once and then only each minute can lose its summary before its first refresh. That was already so for one that took three misses.
