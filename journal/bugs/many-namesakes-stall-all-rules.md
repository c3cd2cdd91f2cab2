# 30,000 rules of one metric stopped all rules for a minute

**Found by** the model that tested rules. An unrelated alert that ran every second came after 64 s.

**Cause.** Compiling compared each rule with each namesake, twice, under the lock that every round needs.

**Fix.** Namesakes are divided by the labels that all of them set, and only parts of up to 64 are compared in pairs. The stage of the last namesake is kept by metric. The alert came after 1 s.

**Test.** `TestTwinsAreFoundAmongManyNamesakes` in internal/rules/ruleset checks the result at that size. It does not count the comparisons.

**Cost.** Over 64 namesakes that no common label divides all save the hashes of their series. Rounds still wait while a file is compiled.
