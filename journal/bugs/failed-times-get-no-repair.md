# The times at which a stalled rule had failed got no repair

**Found by** a model that tested the rules.

**How it showed.** A join failed until a late stale marker came, and one fault stalled the rule meanwhile. 49 of 60 times stayed wrong.

**Cause.** The ruler guessed that times after the last good result were ones that an edit of the interval had skipped, and barred them.

**Fix.** Each text that a rule passes begins an era, even if it evaluates nothing. So skipped times belong to a text that has no time there, and the guess is gone. [The design](../repair-by-times.md) has the options.

**Test.** `TestTheTimesAtWhichAStalledRuleHadFailedAreRepaired`. `TestARepairAddsNoTimeThatAnEditOfTheIntervalSkipped` keeps what the guess was for.
