# After an edit of the order, a repair spoiled earlier samples

**Found by** a model that tested the rules.

**How it showed.** 16 of 16 right samples were rewritten from the previous result of their source.

**Cause.** A text's hash left out which sources stand later in the group, so the edit began no era.

**Fix.** The hash has them. It is unchanged for a rule that reads no later one, and the eras that 0.6.0 has saved still find their text. [The design](../repair-by-times.md) has the options.

**Test.** `TestAnEditOfTheOrderLeavesEarlierTimesAsTheyWere`.
