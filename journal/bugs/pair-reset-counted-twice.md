# A pair counted a counter's reset twice

**Found by** the model that tested use in the field.

**How it showed.** With the standby's clock 9 s ahead, an increase of 585 read 513,405.

**Cause.** The standby's last sample from before the reset filled a hole after the preferred replica's first from after it. Only a fall was checked for, and that is a rise.

**Fix.** Within 10 s after a better stream's fall, a sample is hidden if its own stream has that fall still to come.

That covered only the script's skew, and [a rule has replaced it](../pair-reading-order.md).

**Cost.** The function's version rises, so stored turns become unknown and reads of pairs' older samples choose again. That was not timed. A gauge with the same shape may keep a hole of one scrape.

**Test.** `TestAResetCountsOnceWhenTheStandbysClockIsAhead`.
