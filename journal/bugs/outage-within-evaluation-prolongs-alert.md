# An outage that began within an evaluation prolonged an alert

**Found by** the model that reread the changed tests. `TestRandomFaultsLeaveTheSameIfStatesAreSavedInParts` failed once, with the seed 300608265032881211:
an alert fired for one step longer than in Prometheus. The same seed then passed 11 times.

**Cause.** In the shadow of an earlier outage, a second query asks whether an alert is absent only for lack of samples. If that was refused, the alert was excused.
So when the nodes went down between the two queries, a guess became the rule's result. A moment sooner, the evaluation would have been repeated.

**Fix.** After a refused probe, the rule's own query is tried again. If that is refused too, the evaluation is repeated later.
Repeating after every refused probe would let a shard that only the probe needs stop the rule's new alerts, so that case is still excused.

**Test.** `TestAnOutageThatBeginsWithinAnEvaluationProlongsNoAlert` forces the order. Without the fix it has the same extra sample as the random run.

**Cost.** One more query for an evaluation whose probe is refused.
