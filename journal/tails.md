# The last minutes stay in memory after a checkpoint

## The problem

At full load on one machine, instants and seals that opened files took 25 s of a node's 160. On 400 nodes at ten times the queries they took 15 s of 183. Rules ask for `rate[5m]`, and with
a checkpoint every ten minutes half of those windows begin in a file. That costs about three times as much as finding both ends in memory.

## Options

| option | outcome |
|---|---|
| Begin each table with the last rows of the one before | Not built. Every reader and the checkpoint would have to skip rows that a file has too. |
| Cache the first sample of each strip and window length | Not built. It serves long windows too, but readers would write, and each rewrite would have to find its entries. |
| **A copy of the last 6.5 minutes, which only `EachEnds` reads** | Chosen (3009184b). It never changes, and the next checkpoint, a deletion or its age drops it whole. |

A tail takes about 300 bytes a series, so only metrics whose windows have covered each sample 16 times get one. At 8 GB for a core the balance is nearer 110 times. I chose the lower number since
a wide instant's wait counts too. On 12 of the 400 nodes, at ten times the queries, tails held 37 MB of 2,259.

## Result

`BenchmarkWide`, ns a series for an instant of `rate[5m]` from a summary, both builds at once on different cores.

| checkpoints every | without | with |
|---|---|---|
| ten minutes, as nodes have them; four rounds in a row | 100, 103, 104, 106 | 74, 53, 59, 58 |
| four minutes, as the benchmark is committed; one short round | 166 | 139 |

A metric earns its tails in one period and gets them at its end, hence the first round. A tail is of one generation, so a period shorter than the window leaves a gap.

**A run of a few minutes shows little of this.** At a twentieth of full load, summary reads were level. On 400 nodes, a few minutes into ten times the queries, the general reader
still had 70% of the summaries' evaluation, against 78% before. Windows of an hour, offsets, `max_over_time` and seals of more than four steps never use tails.
