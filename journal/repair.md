# A recorded sample is the query's answer

## The problem

150 counters rose by 1 a second. They were scraped every 15 s and sent every 5 s, and nothing failed. The recorded `sum(rate(c[1m]))` had a mean of 147.9 and a least value of 143.7, for 150.
With a sender that stalled for 45 s it fell to 7, and to 53 with an offset of 15 s. A recorded sample was final, so the ruler [guessed](rules-and-late-senders.md) whether all senders had come, and only during Tidemark's own faults.

## The default offset

Groups that record run 15 s behind from level 3. With the repair, 0 of 30 samples of that sender differ from the query.

A plain offset would have moved the samples' times by 15 s modulo the interval. That leaves one short gap at `finalize`, and makes a backfill take all earlier samples for another writer's.
So the default moves the evaluations instead, and the samples keep their times. 0.5.0 did not store `query_offset: 0s`, so those files must be loaded again.

## Hearing of late samples

| option | |
|---|---|
| ask once a minute for the oldest sample written since | Not built. The answer is always about a minute old, and does not say which evaluations came before the write. Each would be repeated. |
| one watcher for the cluster, with a register of late metrics | Not built. Its cost would not grow with the rules. But one lagging sender would have it rewrite thousands of metrics every few seconds. |
| one cursor for a group | Not built. A rule's result is written after that look, so it is late for each rule of the group that reads it. |
| **a cursor for each rule, and a look before each stage** | A write between two looks can have been missed only by the times before the second. The cursor is saved with the rule's progress, so a handover needs nothing more. |

Three things had to change for that to be exact.

- A shard's marks err by a third of their age, or 20 s after a minute, which is more than the offset. Timely samples now have 256 marks instead of 32.
- The cursor is a position that has committed. Otherwise the rule's query could go to a replica that lacks a write which the cursor has passed. Looks go to primaries, since a backup learns of a commit late.
- The caches' question fails after any deletion. A repair must tell a deletion from a write, and the rules that it concerns from the others.

A register of deletions would have had exact selectors for good. But a deletion must work when disks are full, and registers then take no write. So a shard answers from its recent deletions, and takes any other to concern every rule.

## What it costs

Three nodes and a gateway on four cores of a busy machine ran 3,000 small recording rules, a tenth of them chained, at 15,500 evaluations a minute. The figures are CPU seconds of nodes and gateway in one minute. The first two columns alternated.

| | looks off | looks on | evaluations repeated |
|---|---|---|---|
| some sender writes to each shard every second (one run) | 24.0 | 26.6 | 0 |
| the only sender writes every 5 s | 20.5, 23.6, 23.6 | 29.2, 28.5, 30.8 | 1,205, 1,567, 1,237 |
| likewise, and one job of 20 always lags by 40 s (one run) | | 34.6 | 4,150 |

A look adds about 0.17 ms to an evaluation, which would be 0.3 cores at 100,000 a minute if all of them recorded. That rate was not run.

The repeats of the second row revised nothing. Their number is about that of the chained rules' evaluations. On a shard with no fresher sample, results count as timely and share their marks with other metrics, so a reader probably cannot tell its source's last two results apart.
Marks for each metric would end that, at a cost for every sample written. Only quiet shards have it, so it stays.

## Replacing a sample

Each revision of a time goes to a stream of its own, which copies, moves, backups and the bucket already carry. Only the function that chooses among streams had to learn of it.
A long backlog would revise one time at every look, so revisions back off. In the test, 120 looks that each find late samples make at most 12.

Rules write with no replica's name, as senders do. A stream for each rule would say whose a sample is, but would slow every recorded series. So a pass ends only a series that the rule has provably ended or still writes.
Twins are repaired together, since neither can tell its series from the other's.

## What the tests found

- The edits' simulation found two seeds of 120 in which a repair added a sample. The interval had gone from 15 s to 10 s and back between two evaluations, and the repair took the time in between for its own. Such times are now barred.
- The oracle failed in 1 of 19 runs of one seed. An owner had evaluated, was paused, and then read its successor's newer revision and wrote its older result above that. By then it owned the group again. A pass now reads before it evaluates, so the older result conflicts, and it stops if another owner has saved the state. That seed then passed 60 runs, and 300 seeds passed.
- A series that a pass added at its last time got its stale marker only from the next pass, so `topk(1, load)` had two series for a moment. The marker now goes in the same write.
- The first form of the oracle checked six minutes after the last fault, and failed in 2 seeds of 100. Neither was a repair: outages in a row made one wait of over ten minutes for senders that had ended. It now waits until the rules have caught up.

## Deleting the guesses

`TestAHeldSenderCostsNoPage` holds up one of four senders, by an outage or behind a gateway that is silent for under or over a minute. Meanwhile that sender has a high load, and a series that exists only while it crashes.
Five alerts read those, directly or through recording rules, and Prometheus' own rule over all samples judges them. Each row has the same 120 worlds, half of them with `up`. Each guess was turned off by a switch, which was not kept.

| with the repair, and | false pages | missed pages |
|---|---|---|
| all guesses | 46 | 50 |
| no stand-ins of `up` | 46 | 98 |
| no bookmarks | 46 | 99 |
| no wait for single series (`checkAll` and the counting) | 62 | 69 |
| none of the three | 64 | 140 |
| late samples start a replay, in place of stand-ins and counted bookmarks: first form | 46 | 8 |
| **the same, and a silence that was given up lasts until a late sample comes** | **46** | **0** |

So the repair alone replaces none of them. It mends a sample, and not the page that an alert on that sample has sent or missed.

- **The wait for single series stays.** Without it, an alert on a recorded count fired falsely in 22 of 40 outages, against 6.
- **Stand-ins and counted bookmarks are replaced from level 3,** by asking the shards the repair's question about the times that a replay has passed. That also sends the firings of a sender with no `up`, which were 49 of the 50 missed.
- **Their code stays for level 2,** where shards cannot be asked, and where a roll makes gateways silent. Alerts that read no recorded series missed 21 pages with the guesses, and 58 with none of the three. `eval/standin.go`, `eval/looks.go`, `CountStopped` and the counting in `ruler/bookmark.go` can go when `level.Oldest` is 3.

All 46 false pages are of the alert on the number of senders. In 40 the sender's gateway was silent for over a minute, which [no wait can tell](rules-and-late-senders.md#what-no-wait-can-mend) from its death. The 6 after an outage were there before, and were not traced.

Making every bookmark hold pending alerts back, and not only those of a silence that was given up, delayed a firing in the edits' simulation.

## What stays open

- An owner's revision that arrives after its successor has found the first value right again is not noticed. That takes a value which changes and changes back within a handover.
- If two groups record one metric at the very same times, a repair of either ends only the series of its own last result.
- A repair runs from the oldest late sample to the present, since shards keep no newest. An import of history, or a widening, repeats up to a day of the rules that read those metrics.
