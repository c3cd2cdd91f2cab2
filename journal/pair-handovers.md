# One series at a time when a pair's label changes

## The problem

Replicas are chosen series by series. A changed label ends one series and begins another, so the two choices could disagree about when that happened.
[Three special cases](bugs/pair-label-change-breaks-joins.md) asked the kin about particular stale markers. Testers then found four more histories with both series or neither.

We wrote a model that does not know the rule: a target has exactly one version at a time, so answers must too. It varies the interval from 5 s to 2 minutes, the phases, and missed scrapes, failures and restarts.

| of 4,000 worlds, wrong | the special cases | now |
|---|---|---|
| one change, and one replica of two or three has faults | 363 | 0 |
| a healthy pair, four quick changes, also asked midway | 630 | 0 |
| four quick changes, and all replicas but one have faults | 1,228 | 24 |

## The rule

A replica's scrape that ends one series of a kin and begins another is a **handover**. Within about two and a half intervals of it, the stale markers of its series are moved:

- A series ends where a **rival** is shown: a value from a replica that lacks the series, of kin that the series' last shown scrape lacked.
- A series that is handed over lasts until a successor is shown, by two intervals at most.

So the replica whose value was shown last answers for which of them exist. Kin change no value, so no function over a range depends on them,
and "a series that only one replica has is shown from it" holds again for a series of one scrape.

## Options that lost

None of these was built.

| option | why not |
|---|---|
| One replica for a whole target at each time | A target's metrics are on many shards. Even within a kin it hides a series that only the standby has, and a scrape comes in several requests. |
| Merge the old series and the new, and choose once | Where many series change in one scrape, nothing pairs them. Merging all makes each write choose for all. |
| Close a hole with the standby's first sample | It can lie a millisecond before the preferred replica's, and counts that scrape twice. |
| Let any beginning or end take part, with no handover | After each failed scrape, a series whose sample is in a later request would blink. |

## Wrong guesses

- We had held that a marker cannot be put off, since a series' newest time decides its retirement and 0.4.0 must agree. But what readers are told is a separate field, which copies need not agree on. A moved marker raises only that.
- "End a series wherever another replica shows changed kin" blinks when several series change and their samples come in two requests. Hence the second half of a rival's definition.
- A replica that is back from a long pause hands over long after the others. Its successor's last sample passed for the takeover, and the old series came back for minutes. That was half of the first 79 wrong worlds.
- An event is judged on the samples within five intervals, so that later appends need no look at the kin. That can differ from the whole choice, so a marker is hidden whether or not it shows there.

## Cost

One run each on a busy machine, in requests of 500 samples, with the time to encode them.

| | before | now |
|---|---|---|
| writing 16 scrapes of 20,000 kin, which are all replaced once | 8.5 s | 13.8 s |
| writing 200 scrapes of 1,000 kin, of which each replaces 1% | 1.7 s | 6.1 s |
| writing 100 scrapes of 5,000 pods, of which each replaces 2% | 4.9 s | 4.5 s |
| reading those three from files, with no turns known | 13.5, 0.20 and 2.3 s | 16.9, 0.33 and 4.9 s |

Each sample of a pair takes one more check in memory. A read with no turns, as of history from before the upgrade, loads the kin around each beginning and end.

Two pairs of histories have the same samples in the series that change:

| samples | one history | the other | we show |
|---|---|---|---|
| a marks X at 360 s. b marks it and begins Y at 367 s. a begins Y at 375 s. | a's scrape failed, and the label then changed. | X ended, and an unrelated Y began later. | X until 375 s, though both have marked it |
| b ends X and begins Y at 37 s. a ends X and begins Z at 45 s. | The label changed twice. | a has Y too, in a later request. | no Y from 45 s until that request comes |

## Still open

A version that a replica first sees just after its own failure or restart is in no handover of that replica. If it is gone again before any other scrapes, nothing links it to the others:
the samples are those of a series that only one replica has, beside one that only the other has. A label that returns to its old value over a restart makes no beginning either.
With three replicas, two faults at once or a label that goes back within an interval can do the like, in under one world of a thousand. We did not trace each of those.
`TestKnownQuickChangesBesideAFaultCanShowTwoSeries` has the 24 worlds.

`TestHandoversOfSeveralSeriesShowWhatTheFunctionChooses` passed 299 of 300 seeds. In seed 195 all of a retired series' samples have expired, so its next is a birth, where the model expects a rewrite.
