# A backlog of short-lived series got 400, though they fitted on time

A model that tested doubtful promises found it. Short jobs made three quarters of a node's limit in five minutes, and their sender was an hour behind. The 40th run got 400 within seconds. At three fifths, runs got 400 ten minutes later.

**Causes.** There were two.

- A node that is under half full does not look for late series. A backlog could fill the rest before the next review, and passed for a runaway.
- A backlog that has waited has held still, so it may double as a steady metric may. It then met the ceiling more than a quarter over the limit, where the answer was 400 whatever had filled the node.
  My first guess was that slow retiring had used up the series' excuse. The second cause showed in a test with no retiring at all.

**Fix.** A series that is behind gets 400 only if it would have on time. It waits until a whole review has passed, and the ceiling asks the same question as the limit.

**Tests.** `TestABacklogThatFillsTheNodeBetweenTwoReviewsWaits`, `TestABacklogWaitsAtTheCeiling`
