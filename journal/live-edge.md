# The live edge: fewer files, and fewer misses

This follows [columns](columns.md). Unless a line says otherwise, figures are from three nodes on one 8-core virtual machine, with
`--shards 64 --spread 2` and `run --scale 0.05 --queries 16000 --seed 29`. That gives shards about as wide as at full load. Times are seconds
of CPU in two minutes, over all three nodes, from single runs. The machine's speed varied by a quarter between them, so each has the time of `Apply` as a yardstick.

## What it cost

I counted evaluations, pulses and additions by cause, and labelled the profile alike. `Apply` took 6.7 s.

| | s | how many |
|---|---|---|
| instants | 6.2 | 7.5 million evaluations at 600 ns, of which three fifths was in files |
| preparing steps | 5.1 | 8.6 million evaluations at 330 ns, and 11 million pulses |
| reads of open steps | 2.8 | 19 million members, 6 million pulses |
| sealing, on parts that are read | 3.4 | 33 million members at about 45 ns |
| sealing, on idle parts | 1.3 | 1.3 million evaluations |

A checkpoint comes every 2.5 to 5 minutes. So a window of five minutes always crosses one, and one of a minute does a quarter of the time. Each of those evaluations found the
series in a file, checked it and decoded its times, to get one value.

## Options for evaluating

| Option | Outcome |
|---|---|
| Keep the last generation of the head after its checkpoint | Not built. By the heap profile it takes 5.6 GB at full load, for every series, and two generations cover five minutes only three times in five. |
| Keep first, last and count for each series and step, fed by writes | Not built. It cannot answer an instant at its own millisecond, and writes would pay for summaries. |
| Keep a series' recent samples side by side in the roster | Not built. Five minutes as floats is 9 GB, and most of it is a second head. |
| **Read the head directly, and read ahead only where windows will begin** | Chosen (dacfbdb). A `Past` has 90 s of window starts for 64 series, and a count of the rest. It is tied to the store's generation, so the store can tell when it is void and no summary need know. |

Only upkeep reads pasts. Had reads done so, a query over 48 shards would nearly always have met one that was due. A past costs about 1 µs a series, so only pages that are
evaluated three times in its life get one. A wide read counts eightfold, since its wait matters more than its cost. At fourfold, a rule that ran once a minute on alternate replicas kept losing its pasts.

The first version took about 280 ns a series, where I had expected 70. A probe explained it. On these machines a cache miss that depends on another takes 440 to 620 ns, and one in a tight loop of
independent loads 30 to 50. So each level of the way is now a loop of its own, and a flag in the newest chunk says that the whole run rises, which spares the older chunks (c61b9b5).
That gave 210 ns, for about five cache lines. Huge pages took a third off a miss in the probe, but they cost two fifths more memory in a trial of ingest.

At five times the queries, 5% of `rate[5m]` and 1% of `rate[1m]` still went the old way, at 2.3 µs each. Those are resets, stale markers, pages that are seldom read, and the second after a checkpoint.
`avg_over_time`, `predict_linear` and offsets always do. Together that is a quarter of the time of instants.

## Preparing lost

Preparing evaluated a series just before its step, so that a read would find it ready. But the read had to take its pulse anyway, which is the same miss as evaluating it now is. I ran both.

| `Apply` 8.4 s in both | prepared (dacfbdb) | not prepared |
|---|---|---|
| upkeep, s | 12.9 | 10.0 |
| summary reads, s | 10.4 | 10.9 |
| panels of all pods, p90 and p99, ms | 32, 110 | 27, 87 |

e251669 prepares only what the ends of windows cannot settle.

I did not build the store's report of a sample that comes before its beat, which would let a step be sealed 2 s after its time and not 5. By the counts it saves under 2% of a node.
It also needs each series to earn trust, or one irregular sender would have its groups repaired at every step. So a read in those five seconds still visits each member.

## Adding members

Adding a value to its group went through an interface, the table's group, its cells and its rows, for each member. `partial.Bins` sums up to 2,048 members in one flat list first.
It is not used where there are over half as many groups as members.

## All of it together

I ran a689e5c as it is, and with the edge, bins, [the file](shelf.md), [the standby](standby.md) and the longer idle time switched off in the source. Each had 320 s of warm-up and 300 s timed, once.
The machine was busier in the run without them: the benchmark's own send delay was 2.2 ms against 1.2. So the waits cannot be compared, and the last column is the fair one.

| | off | on | on over off, each divided by `Apply` |
|---|---|---|---|
| `Apply`, s | 23.4 | 21.1 | |
| upkeep, s | 31.4 | 22.0 | 0.78 |
| summary reads, s | 30.5 | 23.1 | 0.84 |
| warm-up, s | 15.8 | 15.8 | 1.11 |
| summaries in memory, MB | 1,031 | 487 | |
| the nodes' anonymous memory at the end, MB | 2,995 | 2,420 | |

**Warm-up shows no gain.** The timed part includes what the standby had put off from before it. Over the whole run its workers were busy for 66 s against 79, which is within the machines' difference.

On 100 nodes at a quarter of full load, 4ccd8b3 against 8644119, upkeep went from 13.6 s of a profile to 6.5, summary reads from 8.6 to 7.2 and warm-up from 3.7 to 3.3. At ten times the queries they went
from 65 to 43, 91 to 77 and 53 to 40. That includes the store's cheaper reads and the gateways' firmer choice of replica.

Reads gained much less than evaluating did. What is left of them at ten times is the edge (a fifth), old panes (a fifth), looking in the roster and columns (a seventh), and the old way (a tenth).
A third of the edge there is walking back through several chunks. Fetching those side by side made `BenchmarkWide`, whose chains are short, a tenth slower. I had no time to try it on a cluster, and dropped it.
