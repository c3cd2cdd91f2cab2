# A time stays due until it is right

## The problem

[The repair](repair.md) held under random faults, but testers found fifteen ways in which it gave up in silence, or spoiled right samples. Most had one of two causes.
A state had one due stretch, and a pass could only move its start, so whatever a pass could not do was dropped. And a time was barred on suspicion: by a deletion's selector, by the floor, or by a guess about edits.

Three rules were to replace those cases. Two are built.

1. A result says which rule, and which text of it, made it. **Not built;** see the end.
2. A time stays due until its stored result equals its expression.
3. Only samples that were really lost from its windows bar a time.

## Due times are a set

The state keeps its old field as the hull, and lists the gaps in a new one. An owner that runs 0.6.0 drops the gaps, which only makes more times due. So this needs no level.

**Refused times** are a second set. They were first meant to stay among the due ones, but an alert's replay waits for due times, so one rule over its quota would have held its alerts' replays for two hours.
An error of the expression itself, such as a many-to-many match, is its answer, and is not tried again. A block, a limit of the gateway, and a rejected write are.
A retry has 16 times, and its pause is at least 20 times what it took, so a rule that is too large for good costs at most a twentieth of one pass. After 24 hours the times are given up, since their text may be gone.

**Back-off** was by rule. It is now by the stretch that a pass has revised for the third time, and holds only for the part that late samples have reached in the last 20 s.

## Loops

A pass of a loop ends with the first time that differs, and waits while a rule that it reads has an earlier time due.

| tried | result |
|---|---|
| each time backs off by itself, as for other rules | The oracle failed in 1 of 40 seeds. Each revision was a late sample for the next time, so the loop never looked quiet. Later times overtook one that waited, and were revised six times. |
| **strictly in order, and its own revisions are no backlog** | 60 of 60 seeds passed. |
| passing a pass's results to its next query | Not built. A view can hide samples, but not add series. |
| loops through two groups | Not built. Each owner hears of the other's revision at its next look, so the repair would gain one time in each interval, and never reach the present. It needs one owner to evaluate both. Such a rule says that it has given times up. |

Each changed time of a loop costs a round and a save of the state. In the simulation, whose calls take 40 ms, a loop of two rules mends about one time a second.

## What a deletion took

| option | |
|---|---|
| save the series, or hashes of their labels | Rejected before, since their names must leave the disk. |
| **keep them in memory** | A rule asks within a minute, so only a restart in that minute, or a later widening, meets a copy that has forgotten. That stays a known issue. |
| look up the span of every series | Not built. It would run while the shard waits. Beyond 64 KiB of labels, the rest share their common labels and the span of the files that were rewritten. |

A shard keeps at most 256 KiB of those.

## What has expired

Nobody can ask for samples that are gone. A probe ahead of the floor was planned, with a new field in the state. But a shard's marks of writes never forget their oldest time, so a look with an empty cursor already bounds a selector's first sample.
After a restart that bound is the whole shard's, which bars more. A shard that got its metric by a widening knows only the samples that were copied. By reading, a sample that expired between an evaluation and the widening can then go unnoticed, if no later one has expired.

Each pass makes one more look, with two watches. A rule whose window really loses samples all the time still gets no repair, since expiry must not change a recorded sample. It now says so.

## Backfills

| option | |
|---|---|
| the owner notices writes to its results before its first era | Not built. Those of a restore look the same, and the gaps in another writer's history would be filled. |
| the backfill only waits for its inputs' repair | Not built. Late samples would still miss its times. |
| **the backfill lists its times in a register, with a cursor from before its queries** | The owner makes one look with that cursor, so only what has really changed is evaluated again. |

Only times that had no result are listed, since any other may be an earlier text's. It needs level 4, since an owner that runs 0.6.0 would never answer.

**An older case caught a new bug.** A backfill stores a result a millisecond late where a stale marker has its time. The repair now replaced that marker too, so an hourly rule had 27 samples in 24 hours. A backfill now leaves such a marker to the repair that covers it.

A gateway that dies in a backfill hands nothing over. Listing each batch before it is written would mend that, but the repair would then write beside the backfill. That was not tried.

## The oracle

`TestRecordedSamplesEndAsTheQueryGivesThemWhateverAnOperatorDoes` adds edits, deletions, blocks, a quota and backfills to lagging senders and faults. Its rules are fixed, and it has no restores.
Two of its first failures were its own: its quota refused stale markers too, and it looked for a deletion under the wrong name. The first shows how much rests on a marker: with one lost, the repair cannot prove that a series is the rule's.

On real processes, a tester's recorder of requests ran three new seeds of overlapping faults, with three nodes, two gateways and 180 s each. It found no violation, and no recorded time that differed. That was before the last change to loops.

## Other costs

- A rule with no selector now makes a look before each evaluation.
- Twins of which one reads the other evaluate each time twice, since the first one's write looks late to the unit.
- The last stored time waits for the next evaluation, for up to a minute.
- None of these was timed.

## Whose a sample is: not built

Eras already say which text made each *time*. What is missing is which *series* were the rule's at that time. Without it, a repair can hide a sender's sample at the very millisecond of an empty result, and two groups with one metric and the same times cannot end a series.
These were reasoned, and none was built.

| form | why not yet |
|---|---|
| a stream for each rule | Every recorded series would be chosen among streams, as a pair's is, and take about twice the memory. |
| the series' hashes of each time, in the state | A rule with churn would save a day of them at each evaluation. |
| a hidden series for each rule, whose value is a hash of each result's series | It tells that a time has foreign samples, but not which. Barring such times would end the repair of any rule that shares its metric and times. |
| **a span of ownership in the series' catalog entry** | The likeliest. A write names its rule and text in 8 bytes, and the shard keeps for each series the runs of (maker, first time, last time). Nearly every series has one run, and no read of samples looks at it. |

That form needs level 4 in four places: a section of the entry, the checkpoint, the segment's catalog with its merges and stubs, and the backup's frames. `Streams` would return each sample's maker.
`isOwn`, `sharesTimes` and the units of twins could then go, each rule would hold its own state, and a sender's sample would bar only its own series. Samples from before level 4 would keep today's guesses for 24 hours.
