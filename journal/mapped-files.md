# What keeps files resident

Local figures are from four cores of a busy 32-core virtual machine, on Linux with ext4. "Before" is 18c4de80.

## The problem

Six nodes of the estate had 31 to 50 GB of mapped files resident, and nobody knew what read them. One node's counters split that in two: 2.5 GB after
ingest alone, 6 GB a minute after queries began, and 8.4 GB a quarter of an hour later.

We then read the page tables of a node with 2 million series, and sorted the resident pages by the part of the file that they were in.

| resident MB, of those in the files | samples | catalogs | tables of keys |
|---|---|---|---|
| 12 minutes with one query a minute, before | 11 of 57 | 0 of 2 | **31 of 40** |
| after | 10 of 55 | 0 of 1 | 7 of 38 |
| an hour of history and five minutes of the estate's queries, before | 67 of 88 | 12 of 21 | 32 of 32 |
| after, a little earlier in the run | 58 of 71 | 12 of 21 | 24 of 28 |

These are single runs. So there were two causes. Each new series was searched for in the table of every file, and queries map most of what is there.

**Wrong guess.** We suspected merges and checkpoints of leaving their files mapped. A checkpoint never reads its file, and a merged input goes at the next collection.

## New series

This one is a real need. The search runs under the shard's lock, so a table that is not in memory makes writes wait for the disk. After 15 days a node would have about 100 GB of tables.

| a new series asks | memory that must stay, for a node after 15 days (arithmetic) | |
|---|---|---|
| each file's table | 100 GB | before |
| each catalog's label index, once for a new pod | under 1 GB | Two series can share a key and not their labels, and the later is refused. Replicas must agree on that, so only the key may decide. |
| a filter of each file's table | 7 GB | Costs every checkpoint, and its 1% of wrong answers map all tables again within minutes. **Kept for shards with pairs**, whose streams are in no catalog. |
| **a filter of each catalog, and behind it an index of keys** | 5 GB, and next to nothing in the first day | kept |

It rests on one fact: a series that has samples in files, and is neither live nor in limbo, is in some catalog, or no query would find it.
A build that also searched the files ran the store's full suite, and found no exception. Its one alarm was a new test that left out a lock.

The first version had a second filter in place of the index. Then a run with a billion series collapsed: after a gap of the senders, series retired and came back,
and each entry with one read its metric's whole catalog. The index names the page, for 5 bytes a retired series.

| `BenchmarkReturn`, half a million retired series; one run | before | after |
|---|---|---|
| µs for each that returns | 218 | 6.4 |

Linux keeps a file in pieces as large as its writes, up to 2 MiB, and maps and frees a piece whole. Tables were written in one call, and now in pieces of 64 KiB. That was not measured by itself.

## Queries

Summaries read their metrics' history once, and those pages then stay mapped. We cleared the pages' accessed bits under the estate's queries, and a minute later 29 of 85 MB had been touched.
So about a third of the figure is need. Dropping the rest from the mapping would [only lower the number](memory.md#releasing-pages-frees-little), and we did not.

| GB on one of six nodes | before | after |
|---|---|---|
| ingest alone | 2.5 | 0.1 |
| with queries | 6 to 8.4 | 3 to 4.4 |

The later run had less history and five times the queries, so the second row does not measure this change. Nine nodes ended with 20 GB in all.

## Smaller files

Fewer bytes are the only real way to need less for queries. This is one shard with 60,000 series of the estate, after 12 simulated hours.

| bytes a sample | a checkpoint's file | a file of 11 hours | with compressed pages |
|---|---|---|---|
| tiles' bodies | 0.33 | 0.35 | 0.35 |
| tiles' headers, and directories | 0.41 | 0.06 | 0.06 |
| lone series, and times | 0.10 | 0.05 | 0.05 |
| keys: in the table, and again in the strips | 1.45 | 0.07 | 0.07 |
| catalog, with its indexes | 0.24 | 0.12 | 0.07 |
| all | 2.53 | 0.65 | 0.60 |

With its two newer files and its state, the shard went from 0.71 to **0.66**, and at other hours it has up to 0.78. The target is 0.62.

| a page | the file of 11 hours | µs to scan 500 rows, which took 10 |
|---|---|---|
| Zstandard, if all of the page is an hour old | 0.610 | 48 |
| likewise, with no entropy coding | 0.613 | 21 |
| that, if any of the page is an hour old | 0.592 | 37 |
| **S2, likewise** | 0.596 | 28 |

Zstandard ("store: compress a catalog's pages when a merge finds them over an hour old") also needed a pool of decoders. Those have channels, which crash a test on the simulated clock.

| not built | would save | why not |
|---|---|---|
| A table with 9 bytes a series, in place of 21 | 0.04, and a fifth of a checkpoint's file | It would meet the target. But every reader, the merge and the stubs walk that table, and both forms would have to be written until 0.5.0 is dropped. |
| Packing tiles of 160 rows again, into 256 | 0.02 | Full load would pack each sample once more. |
| Dense files at once | 0.08 | [Long panels are slower](dense-files.md#when). |
