# Widening, checked by a second reader

A model that wrote none of [the widening](widening.md) read its code and tried to break it on real processes. The question was whether `--auto-widen` is safe as the default.
It is, as far as answers and stored data go. Whether it makes queries faster was not measured here. All runs shared four cores, on a machine with a load of 35 to 380.

## What a move could break

| promise | how | checked by |
|---|---|---|
| durable, same answer | a sample that no slice or tap covers; a series on both grids; a deleted sample that returns | the ledger; the twins |
| whole, never a stale cache | a target's summary or a gateway's cached steps from before the switch | the same, by panels |
| uninterrupted | a frozen shard that never thaws; a redirect that reaches the client | no request may fail without a fault, and a move must succeed after each fault |
| one sample of each scrape; OTLP writers; exemplars | state that is not a sample stays behind | the twins |
| hints miss no series | a list of the old shards | the twins on 12 nodes |
| a backup has all that was acknowledged | the metric moves from a part not yet read to one that has been | a backup and a restore while both clusters move it |
| each rule's time gets one result | a write or a query of a rule meets the switch | rules at 1 s while their input, their result and `ALERTS` move |

No simple record says what a pair or two OTLP writers should show. So *twins* get the same requests under two names, one moves, and every read of both must agree.

## Runs

| run | result |
|---|---|
| `chaos --widen --scale 0 --hold 5s`: seed 1, 6 nodes, all 44 faults | every promise kept, over 14,150 writes and 17,195 answers |
| the same: seed 2, 12 nodes, 30 faults | every promise kept. `restart-node` missed the p99 target, with 323 ms against 62 ms when calm, so the run failed. It was not repeated |
| seed 3, with Harborline at 0.002 and a retention of 5 minutes: `widen` and 13 of the named faults | every promise kept; 111 of Harborline's answers compared |
| seed 4, 12 nodes, 20 faults, after the fix below | every promise kept, and no target missed |
| twins, `-seed 2 -moves 22` | passed with hints. With faults it found the bug below, and passed after the fix |
| twins with `-every-step`: an empty disk, an old disk, all disks full and all killed, at 10 steps each | passed |
| twins on a folder of 0.3.0, with its pairs and OTLP series | passed |
| `run --shape federated --scale 0.03`, 24 nodes, `--auto-widen` | One move began while history was loading, and paused writes for 224 ms. No request failed, and 0 of 289 answers differed. Nodes ended with 41,000 to 55,000 series |
| 7 days of one metric, 60 million samples, 4 nodes, by command | 43 s, with a pause of 42 ms. Count and sum were equal. The largest node grew from 460 to 740 MB, and the disks from 1.2 to 1.8 GB |
| `tidemark roll`, twice, under twins with moves | no request failed |
| a new metric's name while the first news shard's primary is paused, killed or emptied, 7 times, with 13 moves | patterns and the list of names never missed it |
| 12 nodes with `--auto-widen`, and two clients that repeat one exact query of a source with 8,928 series | It was moved for heat within a minute, with a pause of 31 ms. All 763 answers were equal |

The two rows on `roll` and names were scripts for one use. Of two planted bugs, the twins caught a tap that skips a pair within 18 rounds. They missed OTLP state that stays behind, which `TestOTLPStateAndExemplarsMove` catches.

## Found

**A move could cost an OTLP series its stale marker.** A library's upgrade ends the other versions' series, and looked only at the eight that were *born* last. A move merges shards, and so changes that order.
The replaced version then counted for five more minutes. It needs over eight live versions of one scope. The store now takes those that were *written* last. `TestTheLatestOfManyVersionsIsEndedAfterAMove` failed before.

**f7b5f7c0 wrote its tests over three others,** of regular expressions. They are back in `engine/regexps_test.go`, and pass.

A minute of one user's heavy queries is enough to move a metric for good, which costs a copy of its history. A `_bucket` metric never moves for heat on 21 nodes or fewer,
since its 16 shards count as enough, even if one has all the reads. Both follow the policy's rules, and neither changes an answer.

On three nodes the policy asks for nothing. That was read in `Outgrown` and its unit test, and not run under load.

Just after a load of history, a move is refused for lack of room while the ended series are still live. That is the documented limit of 60%.

## Tests that others had changed

| change | verdict |
|---|---|
| a cancelled target stays released | Sound. The test now also requires that sources are clean and no grid is known. |
| a Load replies with one cursor | Sound. The old assertions run on the state, and the reply is checked as well. |
| the helper treats a refused copy as a cancel | Sound: that is what `NextLoad` documents. A wrong refusal would still fail the tests that expect a finished move. |
| `Route.Equal` became a comparison of stamps | Sound. Gateways compare stamps, and the planted bug of caching by index is still caught. |
| `--cancel` may have either outcome | Too weak alone, since neither outcome had to occur. `TestAMoveCanBeCancelledUntilItIsDecided` now forces each. |
| 7617a2d2: two tests of balance use 0.3.0's layout | They are as strict for that layout. But they no longer cover the default one, whose balance is tested only with widening. So nothing checks the balance of a cluster that has turned widening off. |
| 7617a2d2: one shard for an address, other nodes' names in the test of phases | Sound. They follow the layout. |
| 82b1a102 | Sound. A refusal became a required right count, and a known bug's case joined the model test. |
| f7b5f7c0: the news of deletions and metrics in three tests | Sound. |

The code of d110fc4e and d70316fe, on rules in an outage, was read, and nothing was found. No new test was run against it.

## Not tried

Separate machines, over 24 nodes, a move under overload, power loss, wrong clocks, remote read and federation during a move, and the policy under faults. The ledger has no `job` or `instance`, so only the twins divide by those.
