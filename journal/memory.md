# Memory

Every figure is from `tidemark-bench compare` with three nodes and an hour of history, on 8 cores of a 32-core virtual machine that
others were loading (load average 45 to 107). Sizes repeat within a few percent. Waits and cores differ by a third between runs.
No answer differed in any run.

## The problem

At a tenth of full load the cluster's peak was 14.6 to 15.6 GB, against about 11 expected of VictoriaMetrics. At scale 0.03 we read
each process' anonymous and file pages every 5 s, and took heap profiles. Of 6.5 GB:

| where | size | why |
|---|---|---|
| gateway | 2.2 GB | 600 MB of pooled buffers from the history load, tripled by GOGC 200. A pool in constant use drops nothing |
| nodes' heaps | 2.1 GB | 370 MB live on each, doubled by GOGC 100 |
| nodes' mapped files | 1.5 GB | three quarters of all file bytes, since a fault maps the pages around it. Reading a new file's footer did it too |

We had suspected the scrub, the log and the labels. The scrub reads with `read`, the log's buffers were 3 MB, and labels were a
quarter of a node's live heap.

## What was done

| change | effect |
|---|---|
| A pool drops a large buffer whose last use needed under an eighth of it (452de87) | the gateway's live heap went from 713 to 97 MB |
| GOGC follows the rate of allocation (00c0a4a) | a node's anonymous memory went from about 720 to 560 MB |
| Mapped pages go back to the page cache every 10 s (f48980f) | a node's file pages went from about 500 to 100 MB |
| Index columns are flat arrays, not maps of strings (404aec1) | no pointers to mark. At 0.1 they were 110 MB in one run and 97 in the next, which had run longer; we had hoped for half |
| Columns are packed in fewer passes, to the same bytes (2b3c93d) | 34 to 78 ns a sample before, 20 to 49 after. A whole checkpoint gained only 3 to 5% |

Runs at scale 0.03, with 45 s of warm-up and 60 s timed, in the order that they were made:

| build | peak, MB | cores | panel p50, ms | panel p99, ms | history load, s |
|---|---|---|---|---|---|
| before | 6,518 | 0.53 | 10.3 | 57 | 55 |
| the first three changes | 2,740 | 0.71 | 15.7 | 70 | 46 |
| before | 6,310 | 0.57 | 12.7 | 90 | 48 |
| all, with at least 32 MiB of room | 2,504 | 0.55 | 16.8 | 70 | 38 |
| all, with at least 128 MiB (kept) | 2,607 | 0.67 | 15.4 | 80 | 39 |

The median panel was 3 to 6 ms slower in all three runs after the changes, so take that as their price. Small heaps collecting during
a dashboard's burst was our guess, but more room did not help. Faults on released pages, of files or of the heap, are the next suspect;
no run isolated them.

At scale 0.1, with the default times, one run gave 10.2 GB, 1.80 cores, a panel p99 of 55 ms and 6.76 bytes of disk a sample. It
stood at about 6.8 GB until a few queries over all pods came. That run had the first of the changes to summaries too, and lacked the
last two changes to the collector's room, below.

## Releasing pages frees little

Released pages stay in the page cache, and the kernel could have taken them before. What is really saved is page tables, and
resident size now says what a node needs. So the honest figure is anonymous memory: in the run at 0.1, 5.6 GB when steady and 7.4 GB
at the peak. Had nothing been released, up to 6.6 GB of files could have counted on top.

It has a price. `BenchmarkRelease` reads one series from a file in 2.7 µs, and in 25 to 32 µs if the file is released each time, the
release included. Reading all of its 1,200 series takes 3.0 to 3.4 ms against 3.5 to 3.6. Releasing is 2.5% of a node's CPU.

So we took it out again; it and its benchmark last stand in e584f09. It made the resident figure meet its target, and gave users no
memory. The resident sizes above that were measured with it are therefore lower than the code now shows, and docs/performance.md gives
the figures without it.

## The collector's room

| rule | result at 0.1 |
|---|---|
| 8 s of garbage, at least an eighth of the live heap (00c0a4a) | 1.15 to 1.3 GB anonymous on a node, but marking was 24% of its CPU, or 0.15 cores |
| 6 to 16 s by the heap's size, at least a fifth (535a587) | marking was 15%, or 0.06 cores. A few wide queries raised a node from 1.8 to 2.3 GB, where it stayed |
| the same, with a rate that rises over a minute and falls in 10 s | kept; run only at 0.03 |

The two runs differ in length and in their summaries, so only the shares compare. Over half of marking is one cache miss for each
small string.

## Not built

- **Labels in slabs** would spare the collector most of those misses. But summaries hold a handle for about every series, for hours.
  Handles would pin old slabs, or need copies of their own, which doubles the labels.
- **Interned labels** could save perhaps 200 MB of a node's 1,250. Every read of a series' labels would have to rebuild them.
- **A shorter log.** Files take 1.88 bytes a sample and copy. The rest of the 2.25 is the log, which stays near 512 MiB however long the
  history. Halving it would double the checkpoints, which are 12% of a node's CPU.

What is left of a node's live heap at 0.1: summaries about 480 MB, labels 270, series 220, index columns 100, samples 60, and the
compressed checkpoint, which could be read back from its file, about 50. Of its CPU, applying is 12%, checkpoints 14% (over a third
of that is encoding the same labels again), compaction 9%, and the protocol and the log 4%.

## Huge pages

Go leaves its heap in small pages where the kernel's setting is `madvise`. I joined the heaps of every other node of 24 into huge pages, under writes and
6,000 queries a minute, and compared the two halves' CPU for 30 s at a time.

| CPU of that half over the other's | before | after |
|---|---|---|
| joined from outside | 1.05, 1.07 | 0.96, 0.98 |
| joined by the nodes, full stretches only (0249684) | 0.96, 0.97 | 0.98, 0.97 |

The first result did not repeat, and each join cost 6 ms on these virtual machines. It was removed.
