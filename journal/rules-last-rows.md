# The last wrong answers of rules

Seven rows of the known issues gave a wrong sample or a wrong page. The hope was one rule for the five of the repair. There is none: they lack three different facts.

## The false page after a collector's gateway is killed

The guess in [the check](repair-checked.md#left-open) was a replay that passes a hole. That was wrong for all but one seed. Printing each replay's query showed the cause in the first seed that was read.

An alert sees a recording group 15 s behind. When late samples come, it replays from its bookmark, and evaluates the recording rule itself from 15 s before the oldest of them.
Those later times trailed by 15 s. The earlier ones read the stored results, and did not trail. So the replay saw 15 s twice, and a load of 22 s passed for one of 36 s.

**The rule.** A late evaluation trails first, and inlines second. The inliner counts a selector's offset as lag, so nothing trails twice.

One seed had an alert with no recording rule. Before it fired, it looked back for lulls, and then asked whether its series had holes. A retry filled the hole in between, so neither check saw the lull. The checks now come in the other order.

| `TestACollectorsGatewayThatIsKilledCostsNoPage`, one kill and two | worlds with a wrong page |
|---|---|
| before, seeds 1 to 40 | 12 of 80 |
| after | 0 of 80 |
| after, seeds 101 to 140, which were not looked at before | 0 of 80 |

## A subquery saw ahead

[No offset can say](bugs/alert-sees-ahead-of-its-source.md) "up to this step, or up to 15 s before the evaluation". But backfills and repairs already give a query a view of the samples, and that can.

| option | |
|---|---|
| **a view that hides the source's newest samples** | Exact. Each late time takes a query of its own, with raw samples at the gateway. If those are too many, the query runs as before. |
| `x and on() vector(time()) <= T or x @ T` in the selector's place | Not built. It breaks `timestamp(x)`, and cannot stand for `x[1m]`. |
| moving the selector back, live too | Not built. Live answers would differ from Prometheus'. |

| two kills | worlds with a wrong page |
|---|---|
| with the view switched off, seeds 1 to 40 | 26 of 40, with 54 pages |
| with the view | 1 of 40 |
| with the view, seeds 101 to 140 | 2 of 40 |

In those three the checker reported a missed page. In the two that showed again when traced, the page was true and was sent. The alert had been held back after its sender's second silence, and was dated 27 ms past the 30 s that the checker allows.
That showed in one of the test's own seeds too. Holding an alert back is by design, so this test let a page begin at any time while its load lasted. It has since been [made stricter](reads-checked.md#the-subquerys-test).
Judged so, 25 of 40 worlds fail without the view, and none of 140 with it.

## The repair

| row | the fact that is missing | outcome |
|---|---|---|
| an edit of twins | which state a rule's earlier times are in | mended |
| a deletion of other series of an input | which series a deletion took, after a restart | open. A deletion promises that its names leave the disk. |
| a sender's sample at the same millisecond; two groups with one metric and the same times | who wrote a sample | open. It takes a stream for each rule, which would slow every recorded series. |
| a former owner's delayed revision | that a write is still on its way | open. The shard of the result would have to know the group's owner. |

The state was with a unit's first rule, and earlier texts were found by that rule's ID. Now each twin takes a copy through an edit, the new first rule keeps one, and a text is found by its hash alone.

| not chosen | why |
|---|---|
| one state for all of a group's rules of one metric | No edit could move it. But a file of a thousand such rules would repeat all of them for one late sample, and a deletion for one would bar all. |
| a state and a pass for each twin | Nothing would move either. But n twins would evaluate n² times. |

An edit that joins two units still leaves one state, since a state has one text for each time. That stays listed.

## A restart at the instant of a question

The subquery's test then failed in one run of CI, with two false pages and a missed one. Alone it passed 340 times. With 16 worlds in each process, about one in 40 of that seed failed.

**Wrong guess:** that the look back read the recorded series before its repair. A trace showed the replay passing times whose samples had not come, since the second kill's silence had been given 54 s, and not 98.
A peer had asked the new process in the very instant of its start. It replied that it had run for 0 ns, which means "not told", so the restart went unseen. Only a simulated clock makes that likely.
It now says at least 1 ns. None of 512 such worlds failed after that, and the subquery's test is unchanged.
