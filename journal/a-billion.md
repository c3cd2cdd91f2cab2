# A billion series

## The question for separate machines

A billion series in three copies take a terabyte, so only about seventy machines can say whether [the arithmetic](a-billion-on-paper.md) holds.
The estate, a tenth of it, has run three times, with right answers and above its budget of cores. What breaks at ten times that, while there is still time to redesign it?
