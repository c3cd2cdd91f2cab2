# Dividing the store

## The problem

In 0.5.0 `internal/store` had 21,164 lines in one package, and `Shard` had 389 methods. Pairs, OTLP writers, moves, the bucket and the replay of old logs all read
and wrote the fields of `series`. Nobody could read the path of a sample alone, and the next work, which halves a series' memory, would have touched every feature.

A go/types script listed the fields and methods that each group of files used, and those of it that the rest used. Each feature needed the same few things of a
series: its key, its oldest and newest time, its labels, a read and a put. The bucket's code needed no series at all, only files.

## Options

| cut | why not, or why |
|---|---|
| export `series` and `liveSet` from a package below the features | Every feature would still depend on the layout. Not built. |
| features above the store, on its public methods | An entry must apply pairs, claims and moves under one lock, sample by sample. Not built. |
| **features below the store, each with its own state and an interface that names series by slot or key** | Chosen. |

| package | lines | methods in its interfaces |
|---|---|---|
| `pairs` | 2,822 | 22 |
| `remote`, with `objects` | 1,952 + 618 | 21, and 3 |
| `moves` | 1,191 | 20 |
| `legacy`, without the frozen rule | 926 | 27 |
| `claims` | 833 | 24 |
| `shardfile`, `descriptions`, `evidence`, `exemplars` | 756, 246, 220, 115 | none |

`store` was left with 13,409 lines and 278 methods of `Shard`, counting other changes of that hour. About 1,300 of those lines connect the features.
**The division added 1,700 lines in all:** interfaces, their comments and their implementations. And 20 to 27 methods are not few. The number shows how much
of a shard those features really use, which no file showed before.

## Speed

Times of one benchmark varied by 30% on the shared machine, and it had no hardware counters. So these are instructions, in millions, counted by cachegrind with the collector off.
Each cell compares a step with its parent, and includes the benchmark's set-up. Allocations for each operation fell, or rose by at most 3 of 180 to 1,100.

| benchmark | pairs, claims, legacy | moves | files, bucket, metadata |
|---|---|---|---|
| `Apply/entry=600` | 57,947 → 57,958 | | |
| `History` | 4,669 → 4,552 | 4,994 → 4,993 | 5,020 → 5,017 |
| `Resend` | 2,260 → 2,170 | 2,173 → 2,174 | 2,174 → 2,168 |
| `Checkpoint` | 1,890 → 1,887 | 2,804 → 2,804 | 2,897 → 2,897 |
| `Claims` | 1,282 → 1,247 | 2,250 → 2,251 | 2,354 → 2,355 |
| `Pairs/both_well` | 2,798 → 2,765 | 4,645 → 4,640 | 4,795 → 4,795 |
| `Pairs/a_misses_1_in_20` (the first cell is of pairs alone) | 33,251 → 33,310 | | 37,859 → 37,865 |
| `Pairs/one_sender`, with 200 reads | 3,877 → 3,875 | 4,445 → 4,442 | 4,410 → 4,456 |

The rise between the columns came from other commits, mostly the counts of series. The last cell's 1% is spread over functions that did not change.
Over all steps, 300,000 calls of `Load` and `Stats` went from 1,178.3 to 1,178.5, and on a pair's series from 1,229.7 to 1,229.8.

What kept the hot paths level:

- **The store calls a feature directly, and only the feature's calls back are dynamic.** For a healthy pair's sample the store passes two numbers of the series to `Chooser.Note`, which makes no call back.
- `claims` gets all that an offer needs from one call, `Describe`.
- A closure that passes through an interface escapes. So `pairs` gets the lock as a `sync.Locker`, and gets retirees as a slice.
- `pairs` holds a pointer to the floor, since each sample reads it.

## What stays in `store`, and why

- **Registers.** `internal/register` already has the table. A package for the 30 lines that lock and call it would be a sham.
- **`locate`, and the loading of a pair's pieces** (`shown.go`). They hand pointers to series to the strip reader, so they belong to the layout.
- **Purging a moved metric, and deletion.** They swap files under all three locks, as compaction does.
- **The readers of the untagged state and manifest.** They build the live set itself. Only opening a shard reaches them.
- **Four tests of `legacy.State`** in `Apply`, a late put, a read and an OTLP offer. A checkpoint of 0.3.0 may hold tentative samples that reads must show before any entry comes, and an OTLP owner lasts until its next point.
- **The tests of pairs and of the bucket.** They share the store's random workload and model.

Only one branch wrote for clusters below level 2: a move left out a series' withdrawals. Every other test of `Mended` here reads a claim in a log entry, and must stay.

## Wrong guesses

- `events.go` was on the list of pairs' files. It tells summaries of births and retirements, and knows nothing of pairs.
- `pairs` first got its own list of the files, to keep `file` private. The bucket needed the same type, so `shardfile` replaced that list.
- The first count showed `Pairs/a_misses_1_in_20` 8% slower. By function, that was a fix in `dedup` which had landed between two steps.
