# The divided store, the spares, pairs and the roll from 0.5.0, checked

The model that tested had written none of this code. It tried to lose a sample or get a wrong answer through five changes: the [store's packages](dividing-the-store.md),
[dropping level 1](dropping-level-1.md), [spare manifests](spare-manifests.md), the choice among replicas ([resets](pair-reading-order.md), [the label](replica-label.md)), and the refusal of undated queries.
It found one loss, now fixed, a repair of recorded samples that never comes, two wrong answers that 0.5.0 has too, and one test that had lost its force.

## What was promised, and how it was tried

All runs had real processes, on four cores of a crowded machine.

| promise | trial | result |
|---|---|---|
| Acknowledged samples are in every answer, on every path, and in every restore | Two recorders log each request and reply, and compare them with Prometheus' engine. One has tenants, pairs, widenings, rules and a `file://` bucket, and the other OTLP. Members are killed, paused, cut off and given old or empty disks | 30 faults, 7,712 answers and 8 restores: no violation |
| A roll from 0.5.0 has a way back | The same, from 0.5.0 to a mix, to the new build, back, forward, and through `upgrade finalize`, with faults in every phase | 71 and 84 faults, 13,286 and 10,408 answers: no violation. 0.5.0 opened every folder, and the bucket had no spare before `finalize`. A third run, with 89 faults and 24 widened metrics, had [13 wrong recorded samples](#a-deletion-of-another-metric-stops-a-repair) |
| An idle shard gets its spare, once | Eight idle shards of 0.5.0 | All had one 4 s after `finalize`, and nothing was saved in the next 25 s |
| One copy of a manifest or an owner does not matter | Either copy of all heads and the owner was removed, emptied or given a wrong bit | `bucket sync` mended all 8 cases. Two `accept-loss` and six restores, three with a takeover, had every sample. But see [below](#a-paused-primary-could-replace-a-head) |
| `--raise-level` loses nothing | On some members of 0.4.0, with the rest stopped or still running. Also a 0.5.0 whose `finalize` had missed one node | No sample was lost, and no answer lacked one. The last case gets 503 from the first restart until most members run the new build, since those cannot talk to level 1. The log says what to do, and the manual's first step prevents it |
| A reset counts once at any allowed skew | 120 counters of a pair, with backlogs, a replica's restart at each reset, and killed nodes. Once more through a roll | All 3,131 resets counted once. Summaries agreed with the exact path, and each replica with a twin that was written in one go |
| All gateways follow any `--replica-label` | The flag came and went on two gateways, with one of them or the controller down, under a pair's writes | No sample was lost or stored twice. A backup restored alike with and without the flag |
| An undated query is right or refused | Two of three nodes' clocks an hour ahead, and then behind | Each query and federation was right or got 503. Dated queries and writes went on |

After the fix below, both recorders rolled once more with another seed: 75 and 76 faults, 12,127 and 9,065 answers, and no violation. In that run, faults came so close together that one recording rule
waited for its senders for the last three minutes. The run ended 17 s after the last fault, so it does not show that rule catching up.
A last run had the third run's seed, and deletions that remember their metrics: 89 faults, 15,548 answers, no violation, and 0.5.0 opened every folder. But there the same rule waited for six minutes,
from a stop of everything among mixed releases until the end. [That wait ends, but late](bugs/ended-series-hold-up-recording.md). So only the small clusters below show that the repair now comes.

## A paused primary could replace a head

Reading found this, since the simulation damages copies but never removes one. A former primary pauses in a save, its successor writes the next manifest, and that manifest's first copy goes missing.
The former primary then finds the key free, and creates it with an older checkpoint. It fails on the spare, and knows that it has lost. But readers took the first copy, so a restore lacked writes that a sync had confirmed.

| option | why not |
|---|---|
| the loser deletes its first copy | It can crash before that. |
| list before creating | It can pause after the listing. |
| **read the spare first**, which only the winner writes | Chosen. Reading a manifest of 0.5.0 takes one more request. |

`TestAPausedWriterDoesNotReplaceAHeadThatHasOnlyItsSpare` fails without the change.

## A deletion of another metric stops a repair

In the third run, late samples revised `r:sum`, but `2 * r:sum` kept its first value at 13 times, even after a restart of the cluster. `r:sum` had been widened just before.

A shard that is new to a rule's cursor tells all its deletions. After a restart it knows only their times, so each counts for every selector, and bars the rule's times that it overlaps. Five small clusters confirmed that:

| before a late sample | repaired |
|---|---|
| a widening, with or without a deletion of other metrics | yes |
| that deletion, and a restart of each node | yes |
| all three, for the first rule's result or for its input | no |

| option | why it was not built |
|---|---|
| ignore a new shard's deletions, since a metric's former shards log them too | This was the first plan, and it is wrong. A shard records no deletion that finds nothing, so one just after the move would be missed, and would change recorded samples. |
| ignore those from before the metric came | A shard does not keep that position. |
| save with each deletion the metrics from which it took samples | It mends the short window before a restart too, and looks right. It adds to the checkpoint's format, so it needs more care than a tester's hour allowed. |

The last was built afterwards, as an optional section with a hash of each name. Saving the selectors would also have told a metric's series apart, but a deletion promises that its names leave the disk, and a hash of a label's value, such as an address, is easily undone.
So a deletion of other series of the rule's own input can still bar a repair.

## The world that seemed to show too narrow bounds

`TestAffectedBoundsWhatAWriteChangesAndWhatThatDependsOn` failed in world 11708 once resets were counted by the new rule. The guess was that the rule looks further back than `Affected` allows. That was wrong.
Both sides showed the same samples, and the same added stale marker. Such a marker's `Run` names the best stream that has any earlier sample, and cutting off the old samples had emptied that stream.
The store reads only the marker's time, so the test now compares that. It passes in 60,000 worlds.

## Still open

Worlds 20,000 to 59,999 of the models gave five failures. 0.5.0 fails in the same five.

- **A false reset**, in four worlds. Each has four to eight replicas at an interval of five minutes, which all miss scrapes. Two replicas' samples of one scrape are both shown, out of order. It was not traced further.
- **A settled histogram changes**, in one world with eight replicas at 200 ms. The leader's append to one bucket makes an earlier stale marker of another bucket stand, where `Lead` promises that nothing else changes.
  The likely cause is that ten such gaps are shorter than the 5 s for which a stopped replica's last buckets are awaited.

The row about mixed releases had left the known issues with 0.4.0. It is back, since 0.5.0 and this release also choose differently.

## The older tests

Of the deleted and changed ones, one had lost its force. `TestACopyWaitsThoughAllKnownNodesButOneAreFenced` had let node b commit only at level 1. With the rule that it guards against planted again, it still passed.
It now has a variant whose view has no arbiters, which fails on that rule at the first seed. The full suite's numbers of seeds are those of 0.5.0.

Both recorders first reported violations that were their own. One expected alerts 15 s earlier than a recording group's new offset gives them. The other dates from before scopes became labels and before every replica was stored,
so it now judges a pair only by its gaps and spacing.
