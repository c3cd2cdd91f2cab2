# A firing's turn passed before anything was sent

**Found by** `TestFaultsCostNoPageAndNoRecordedSampleWhileReleasesAreMixed`, which waited in vain for a firing in 3 of 20 runs. The mix of releases was suspected, and so was the test. It was neither.

**How it was traced.** A copy of the test logged each notification and fault. It ran 20 to 28 clusters at once on four cores: mixed, with 0.5.0 alone, and with its successor alone.
One of 104 runs lost firings, and that one had no 0.5.0 in it. Two missed firings were waiting for their turns when the alert fired again, at 75.2 s. The nodes died at 76.2 s.
At 78.8 s the gateway sent only the new firing, with the validity of an alert that is not saved.

| cause | fix |
|---|---|
| A round gave firings their turns, then saved its state, and only then handed it to the notifier. A save times out after 3 s, which is also the shortest turn. In the simulation, saves of 1.6 s lost 2 of 5 brief firings, with no later firing in their place. | A turn that the notifier has not had begins when it gets it (`State.publishedAt`). |
| A firing that an earlier round had found counted as sent, and was dropped if the alert fired again. But after an outage a rule makes up 4 times and then at once the rest, and the notifier gathers news for 50 ms. | Such a firing keeps its length, and at least 3 s. |

0.5.0 has both faults too. The simulation had missed them since its saves succeed or fail in 40 ms, and its rounds take longer than the notifier gathers.

**A wrong guess.** The second cause was found first, by reading, and shown in the simulation. The run that lost firings already had its fix.

| not chosen | why |
|---|---|
| handing the state to the notifier before the save | An owner that has been overtaken would send what it then cannot save. |
| a shortest turn that outlasts the save's timeout | It does nothing for a lone brief firing, and makes every queue slower. |
| treating each slow save as a takeover | That also puts off the turns that were sent meanwhile, which pages twice. |

**After the fixes,** 24 of 24 runs with this release alone passed. With both releases, 19 of 20 runs of the unchanged test did, and 21 of 21 of the copy. So few runs prove little at this rate: the evidence for the fixes is the simulation's.
The one that failed lacked the last firing of the first outage, in a group that other runs gave to the gateway of 0.5.0. Its notifications were not logged, so that cause is inferred.
CI leaves the test out for as long as the earlier release is 0.5.0.

## Still open

While a state is being saved, the notifier goes on with the last one. If a turn begins meanwhile, the new state can go back to the pause before it, so that firing is sent twice. That was so before these fixes too.

In the most saturated batch, 2 of 28 runs recorded a stale value near the second outage, both with mixed releases, at level 2, which has no repair. That batch did not log its writes.
In one, the time was 4 s after the nodes' restart, so the sender may just have lagged by more than the group's 2 s offset. In the other it lay within the outage, which that would not explain. No later run showed it.

**Tests.** `TestATurnDoesNotPassWhileItsStateIsSaved`, `TestAMissedFiringKeepsItsTurnIfTheNextRoundFindsALaterOne`, `TestKnownASlowSaveCanSendAQueuedFiringTwice`.
