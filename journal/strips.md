# Strips in memory

The aims were to apply and pack a copy of a sample in 100 ns, to halve a live series' heap, and to let readers take 16 siblings at once. **The last is met.
The first is met only at a tenth of full load, and the heap fell by an eighth.** Every time here is from a 32-core virtual machine with a load of 20 to 90, where equal work
varies by a third. So builds ran side by side on the same four cores, and only figures of one row compare.

## Where the time went

A node with 1,024 shards at a twentieth of full load and no queries spent 237 ns on applying a sample and 54 on checkpoints. Of the 237, 89 were waits for
series and timelines, and 70 went to decoding and the other costs of an entry, since each had few samples. With 128 shards at a tenth, which gives entries and shards their size at full load, it was 117 and 32.
I used that set-up from then on. Its heap was 312 bytes a series, of which the series itself was 135.

## The result

| one run, three clusters at once, ingest alone | 9b2c6e03 | the same, `--spread 8` | with strips |
|---|---|---|---|
| apply, ns a sample | 127 | 116 | 84 |
| checkpoints in those 100 s | 8 | 11 | 6 |
| the three nodes' cores | 0.18 | 0.18 | 0.15 |
| live heap, MB | 410 | 394 | 363 |

That window had few checkpoints. Over a whole period they take 25 to 33 ns, before and after. The last column includes huge pages and the new default layout.

| `BenchmarkNode`, 24 shards at a spread of 8, 300 scrapes, no huge pages | before | after |
|---|---|---|
| apply, ns a sample | 86, 79, 84 | 90, 87, 89 |
| checkpoint | 27, 28, 31 | 25, 30, 33 |
| live heap, bytes a series | 421 | 367 |

**So strips alone do not make applying quicker** where series lie in the order of their scrapes, as they do there. At full load, before slabs and huge pages, applying took 200 ns.

| 400,000 counters, one shard: before, after | ns a sample | bytes a series |
|---|---|---|
| no siblings | 102, 114; 84, 98; 75, 97 | 438, 498 |
| 3 to a source | 72, 72 | 395, 372 |
| 16 | 50, 49 | 370, 323 |

**A series with no siblings got slower and larger,** which it was not meant to. It pays alone for a table's head, a strip, an entry in the map of open strips, a track and padding: 140 bytes, where a timeline took 45 to 100.

A real Prometheus scraped a node exporter and itself every second, and sent through 12 shards, with the gateway paused for 25 s. No table split and none had a hole. All 242,258 samples equalled its own.
Its strips had 2.4 lanes, and a sample took 1.4 bytes.

## The design

The benchmark's strips have 4.3 lanes, so a row of 16 fixed cells would be mostly empty, and what a strip costs matters as much as what a lane does.

| choice | why | instead of |
|---|---|---|
| one table that grows, with a width in bytes for each lane | Any cell is found and written in place, so lanes can lag by any number of rows. | A chain of chunks, or an open tile that is sealed: a lagging lane would write into packed bytes. |
| times as a column | A shard has about one strip of a source, so a shared timeline was one more cache miss and shared with nothing. | |
| lanes are never reused | A strip and a lane name one life of a series, so summaries need no check. | |
| holes, and a budget for rows that a lane adds out of turn | A missed scrape costs a bit. Series with times of their own split off within seven rows, together with those that are in step with them. | Sending the lane that finds no row away alone: one odd lane would drive out 15 regular ones. |
| join by pod, or by first scrape | kube-state-metrics' series fill strips, and those of a strip tend to end together. | `pod` in the source, which makes 100,000 strips of one. |
| readers copy under the lock | Tables can change in place, and slabs be reused. | |

## What each step gave

`BenchmarkNode`, apply in ns a sample, each pair side by side but for the first three, which used sequential entries and ran one after another.

| step | before | after |
|---|---|---|
| strips, warmed by loads (c151d575) | 72 | 120 |
| prefetch instructions, once for each strip | 120 | 80 |
| a row at a time, with no read of the cells (68659e9c) | 80 | 69 |
| prefetching for later samples while applying earlier ones (d14941cd, **removed**) | 104, 101 | 110, 106 |
| unsigned cells, and one call for a list of prefetches (6b51d541) | 97 | 100 |
| siblings copy the first one's bookkeeping, and decode in a loop of their own (1b2921ef) | 92 | 82 |
| no pointers in the prefetch lists, and a quick path for one sample | 88 | 87; a lone series in cache 101 to 66 |
| leaving a wide table's further tracks to the processor (**removed**) | 88 | 95 |
| slabs (98546e39) | 90 | 95 |

I expected the count of cache misses to decide, and then the count of instructions. The profile stayed flat after each: decoding 12 ns, waiting 21, the series 12, the row 14, growing and widening 12, births 10.
A load that misses holds up all that follows it once the processor's window is full, and a prefetch does not. That was the one large step.

Slabs are kept for memory. With their pool, and a capture's lists used again (4284b7d1), a node at a tenth of full load allocated 8.8 MB a second in place of 11.2, and marking took 0.51 s of CPU in place of 0.82.
The first version renewed slabs too often, since a lane that widens doubles its table. A strip now remembers its last row size.

Unsigned cells let a shuffle and an addition turn a row into floats, in AVX2 and NEON. They also give a rising lane one more bit: 373 to 366 bytes a series.

## Huge pages

[An earlier trial](memory.md#huge-pages) on small nodes showed nothing. These are pairs of clusters side by side, with the joins' own cost included.

| anonymous memory of a node | its CPU, s: without, with | apply | resident |
|---|---|---|---|
| 0.6 GB, all of it advised | 6.9, 6.3 | 4.0, 3.3 | 52% more |
| 0.7 GB, full stretches only | 14.0, 13.1 | 4.4, 4.2 | the same |
| 1.9 GB, likewise | 26.0, 24.0 | 10.1, 8.4 | the same |

So full stretches are joined in processes of over 512 MiB. Panels' waits were too noisy to compare.

## Resident memory at full load

A node had 19.9 GB: 6.3 of live heap, 7 of room for garbage and free pages, and 6.6 of mapped files. The store's series and samples were 2.7 of the 6.3.

- The runtime keeps about 1.1 times the heap at its last collection, whatever its goal. So only the room counts. A core is now worth 8 GB and not 16, which by the formula takes three tenths off the room and adds two fifths to marking.
- At a tenth of full load, with queries, a node had 445 of its 559 MB of files mapped. The scrub reads without mapping, and compaction's inputs are deleted, so that is probably queries and the pages that a fault maps around them. Unmapping them would lower the figure and [free nothing](memory.md#releasing-pages-frees-little), so I left them.

## Not built

At 8 GB for a core, 1 ns a sample is worth 2 bytes a series.

- **A slope for each lane, or sealing old rows as tiles.** By my sums either saves about 50 bytes a series at 150 rows a checkpoint, and less at 50. Even rows as tight as a file's would leave 280 bytes, so neither halves the heap.
- **Taking the series off the write path,** with its newest time and gap in the strip. That should save 20 ns, and changes some 60 places that read them.
- **A longer log.** At full load on three nodes, memory held only 15 samples a series on average, so it is probably the log's limit and not the period that sets off checkpoints. They took 75 ns a sample there. Twice the log should nearly halve that, for 11 GB of disk.
