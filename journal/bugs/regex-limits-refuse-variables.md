# The bound on slow expressions refused an ordinary `label_replace`

**Found by** a model that tested the bounds on regular expressions, which had caused it.

**How it showed.** `label_replace` with 300 values inside `.*(…).*` over 10,000 series got 422. 0.2.0 answered in about 2 s.

**Cause.** After `.*` every step of a literal was counted at every byte.

**Fix.** A literal counts as often as it overlaps itself, which is how many attempts at it can be alive at once.

**Test.** `TestALiteralCostsEachByteOnlyAsOftenAsItOverlapsItself`.

**Attempts and guesses.** A selector with over 500 classes like `[^-]` is still refused. The tester's took 8.8 s on 0.2.0, and every member compiles what is in the plan at each start.

**Cost.** None.
