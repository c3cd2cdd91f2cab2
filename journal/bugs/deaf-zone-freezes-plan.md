# A zone that nobody could dial froze the plan on healthy nodes

**Found by** the model that tested the control plane.

**How it showed.** Two of six nodes could dial out but not be dialled, or could write no file. Two healthy nodes stayed on their plan version, and did not become ready after a restart.

**Cause.** A member needed two of its three witnesses, which are chosen among the nodes that the controller hears. One that failed every claim was never replaced.

**Fix.** Once a witness has failed, the member claims at its whole circle, and any two of it do. That is all that a restart relies on, since it asks the circle.

**Test.** `TestAnyTwoOfTheCircleStandInForWitnessesThatFail`.

**Cost.** Up to eight claims for each version in place of three, while a witness fails. The first such version waits for one claim's 2 s.
