# A class like `[^\0_]` took 3 ms to compile and counted as nothing

**Found by** the model that tested that fix. It was a regression from printing wide classes quickly.

**How it showed.** 200 queries of 4 KB, each with 670 such classes between two letters under `(?i)`, kept a gateway's four cores busy after their clients had gone. Another team's write with a query took 12 s.

**Cause.** A class that lacks few runes was printed under `(?i)`, as if it were always printed negated. One that lacks U+0000 or U+10FFFF is not, so Go folded 125,000 runes for each.

**Fix.** Only a class that is really printed negated stays under the flag.

**Test.** `TestAWideClassThatIsNotCountedIsQuickToCompile` parses the printed text again. The earlier tests looked only at the tree before printing, and so missed it.
