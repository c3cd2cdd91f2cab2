# Catching up: what was missed, not what is stored

## The problem

A replica that the log no longer reached took a copy of the whole shard. After 7 min 40 s away a node copied 389 MiB onto a 388 MiB disk.
A 3 GB shard under 300,000 samples a second was copied four times, because each copy outlasted the log that was kept for it, and each began
at the first byte. One flipped bit cost the same. Replicas checkpoint and compact at their own moments, so they share no files.

## Options

Only the last was built. The figures for the others are estimates.

| option | cost of ten minutes away | why not, or why |
|---|---|---|
| keep the log for an absent peer | the log: about 5 bytes and 160 ns a sample, applied and checkpointed again | It was my first plan. But it has a limit, and beyond that we are where we were. It does nothing for a damaged file or an old disk, and a start reads the whole log. |
| make replicas write the same files, and compare checksums | the files that changed | Every replica would checkpoint and compact at the same moment, which we stagger on purpose. A merge just after the absence began costs the whole merged file. |
| compare digests of time windows | the differences, but both sides read all that is stored | The digests would have to be in the files, and so in their format. |
| **cut by log position and time** | the packed samples, about 2 bytes each, and the live series | One mechanism for an absence, an old disk, an empty disk, a damaged file and an interrupted copy. |

## The design

Applying is deterministic, so "what entries 100 to 200 wrote" means the same on every replica. Each file records the range of entries
that it stems from. A receiver knows its position, and turns each file that it has lost into a gap with that file's entries and times.
It asks for the peer's files that meet a gap. Where a file holds much more than the gap, the peer cuts it by time: the shard already keeps,
for the result cache, the oldest time written since any position. The receiver then subtracts what it has, since reads rely on each
sample being in one file.

- **Progress is the same list of files and gaps**, in a folder that survives a crash, so resuming is no separate mechanism. Within a file, a
  download is named by its checksum and goes on from its length.
- **Convergence needs no log.** If the log has gone by the end of a copy, the next copy covers only the time that the last took.
- **The ranges are in a file of their own, not synced.** In the checkpoint they would have needed a new format, and would be lost with it. As it is, a
  shard whose checkpoint is destroyed keeps its segments and fetches 793 bytes in the test. Without the list a file counts as stemming from any entry,
  which is how data of 0.1.0 opens, and the cut by time still works.
- **The receiver checkpoints first**, although its last entries may not have committed. It keeps that file only if the peer's history has the position.

The catalog of retired series was the trap. A series that retired during the absence may have its last sample long before it, so a cut
by the time of the missed samples loses its labels. The catalog is cut at the oldest "newest sample" among the receiver's live series instead.

`TestCopiesMatchTheModelWhateverIsKept` has three replicas go away, lose files, and copy from each other through interruptions. I planted five
bugs in the cutting, that one included, and it caught each within six seeds.

## Figures

`TestACopyCostsWhatIsMissing`: 200 series under churn for 322 minutes, 7.29 MB. During the absence the peer merges its last 80 minutes into one file.

| | received |
|---|---|
| ten minutes away, which is 226 kB of files | 256 kB |
| a file of 64 minutes deleted | 1.45 MB |
| the checkpoint deleted | 793 bytes |
| an empty disk, with the link cut after every megabyte | 7.30 MB |

On real processes, `chaos --nodes 3 --hold 10m --checkpoint-every 200s --faults absent-node`, one run each on a machine at a load of 40 to 130.
One source in a hundred is two to four minutes late, which widens every cut. No promise was broken.

| | stored before | missed | received | in sync after |
|---|---|---|---|---|
| 1,024 shards, 30,000 samples a second | 154 MiB | 18 million samples; its files grew by 72 MiB | 59 MiB | 4.7 s |
| one shard, 90,000 samples a second | 282 MiB | 54 million; 190 MiB | 159 MiB | 28 s |

The growth of the files includes what the node had in memory when it was paused. Against 2.2 bytes a sample, it received 1.6 and 1.4 times what it missed.
`BenchmarkCatchUp`, where all that was missed must be cut out of a merged file and subtracted, takes 123 ns for each missed sample and receives 1.52 times as much.
The cutting is one goroutine for each shard, so a single shard at 300,000 samples a second would need 22 s for it.

With a week of churned history in one shard of 540 MiB, 120,000 samples a second and a log of seconds, a pause of 40 s took one copy and 14 s, and a
kill 12.5 s. But they received 96 and 92 MiB for about 10 MiB missed. I took that for the state, which is sent whole. [It was not](#the-log-is-what-was-missed).

A cluster with nodes to spare had a second way to copy everything. After three minutes it began to rebuild the absent node's shards elsewhere, went on
with that when the node was back in sync, and then refilled the node for balance. Such a move is now called off.

## The log is what was missed

I had designed a state that sends only its changes when I logged what a copy fetches. With 15 days of history, 1.6 million live series and a checkpoint every 20 s,
a pause of 60 s missed 29.5 MiB of frames and copied 67.9. The state was 9.8 MiB of that, or 6 bytes a series. The rest was two files, one of which took 25 MB for a million samples:
a file costs each series about 30 bytes of table, checksums and statistics, however few samples it has. So a short absence is dear to copy, and slow scrapes make it dearer.

| option | cost of that pause | |
|---|---|---|
| send only the changes of the state | about 59 MiB | Not built. |
| a format for copies that names series by slot | about the samples | Not built: a second encoding of every block, which the receiver must pack again. |
| **keep the log while a replica is away** | the 29.5 MiB | It lost above as the only mechanism. Beside copies it is ten lines. |

The log is kept for four checkpoint periods or its limit, whichever is less. An absence that outlasts that has brought each series enough samples to pay for its 30 bytes.

## The issue's own cases

One machine of eight cores, three nodes, `--shards 1 --spread 1` and `--memory 2GiB` each, with the secret on. *Missed* is what the other backup received meanwhile, and *received*
is all that reached the returning node until it was in sync, both from `tidemark_rpc_received_bytes_total`. Each is one run, with other clusters on the machine.

| 300,000 samples a second, 1.2 million series | stored | missed, MiB | received | in sync after | most anonymous MiB of a node |
|---|---|---|---|---|---|
| paused for 40 s | 3.1 GiB | 46 | 48, from the log | 1.1 s | 1,156 |
| paused for ten minutes | 3.7 GiB | 700 | 547, in one copy | 31 s | 1,715 |
| one flipped bit in a file of 312 MiB | 3.7 GiB | | 625 | found in 60 s, and whole 45 s later | 1,011 |

That is b4bed5d. An earlier run at 2cb139d, with 2.3 to 2.8 GiB, gave 48 MiB in 1.5 s, 534 in 32 s, and 580 for a file of 276. **So a damaged file costs 2.0 to 2.1 times its size, just over the target.**
I take it that two of the peer's files were sent whole: history is loaded ten minutes at a time, so they overlap in time, and a cut by time cannot part them. I did not confirm that.

| 15 days of the largest counter, 1.5 GiB, at 2cb139d | |
|---|---|
| `sum by (job) (rate(…[1h]))` over all of it, exact | 2.9 s; no node grew by over 3 MiB, and the largest had 1,841 |
| `series?limit=100` | 0.01 s |
| the subquery of 200,000 steps with `timeout=2s` | 503 after 2.0 s |
| two 15-day summaries pinned, and then three of an hour | the short ones served after 3 s, the long ones within 35 |
| then every node killed | 12 s with the replay, and within 44; 1,739 MiB at most |

With `--shards 4096 --spread 4096` on three nodes, and a checkpoint every 10 s for six minutes, a node made over 110,000 checkpoints and never had more than 20,300 mappings, of the kernel's 65,530.
No query failed or differed, and a killed node was back in 2.6 s.

`chaos --nodes 3 --shards 64 --memory 1024 --scale 0.01 --seed 41 --past 350h --past-metric http_requests_total`, with 15 faults that include the new ones, kept every promise at b4bed5d. `absent-briefly` received 11.4 MiB where
the others had 11.9, and `absent-node` 37.6 against 23.3. The longest write was 3.2 s in `crash-loop`, and 3.1 in `stutter-node`.

## What is left

- One very late sample during the absence moves the cut back for the whole shard, and so does an absence of over an hour, beyond which the
  marks of the oldest time are merged. The cost is then the one file that straddles the start of the absence, at most 1 GiB.
- To find which file is damaged, the receiver reads that shard's files from its own disk.
- A copied shard is opened anew, so its summaries warm up again.

## A node that only flickers

A node killed 20 ms after each start, or running for 5 ms in every 2 s, was heard often enough never to count as dead. My first thought was to stop
each start from renewing its grace. That is not enough: its first reappearance, at 2 s, also renews its read lease, and writes cannot go on
until 3 s after that. So the echo that shows life and the grant of a lease are now two fields, and after a silence or a restart a peer gets
neither until it has been heard for 0.2 s. Both faults then look like one kill.

The simulation found three more ways, with a node that lives 0.6 s and is slow to apply:

| what happened | writes waited | the rule |
|---|---|---|
| It counted as caught up at once, since nothing had committed without it | 7.3 s | It must acknowledge what it missed within a second, and neither a start nor a view renews that |
| It was handed its shards back, and died as their primary | 4.8 s | No duties for 1.5 s after a start, or 10 s after the third in a minute |
| It died again as a member, and had the full 2.5 s | 5.8 s | One that has just restarted is dropped after 1 s of silence |

A node that can send but not hear kept its lease alive in the same way, and held writes for 5.8 s. It now gets no grant once it has not echoed us for 1.25 s.

The test's bound had then been raised from 4.5 to 5 s, since its worst case took 4.8. Both ways in which it got there needed the victim to *lead*, where no one can drop it for being slow:

| what happened | writes waited | the rule |
|---|---|---|
| The restarted primary was confirmed by its peers, and proposed itself before they did | 4.8 s | It goes last. |
| It was handed its shards back after 1.5 s, with a backlog, and died | 4.4 s | It leads nothing for 5 s. |
| As a backup it fell behind again, and then died | 4.6 s | For 10 s after a restart, a lag of a second drops it. |

The worst of the 320 runs is now 3.7 s, and the bound is 4.5 again. The stuttering test's first bound was never committed. It is now 3.5 s in all, from 4, and the worst case is still 3.3:
a lease of 3 s, a tick and a view. To do better takes a shorter lease, which I did not try.

The price is that a node that has crashed answers reads 1.5 s later. On real processes, three nodes and 1,024 shards for 30 s, the longest write was 3.2 s
in `crash-loop` and 3.0 s in `stutter-node`. A node that runs for over 0.2 s at a time, or pauses for under 1.25 s, stays in and slows its shards.
