# The planner against other policies

## The question

The planner admits whatever repeats three times, and evicts late. Is that better than something simpler, and how far is it
from the best that could be done?

## Method

`go test ./internal/plan/planner -run xxx -bench Replay -benchtime 1x` (about seven minutes) replays two hours of the
benchmark's queries at a tenth of full load, split into leaves, with each leaf's real numbers of series and groups. The real demand
table and planner run on a fake clock. **The costs are a model, not a measurement:** 7 ns a sample for a scan or a backfill, 300 ns
a series to seal a step or read the live edge, two warm copies, the planner's own estimate of memory, and no result cache.

| policy | what it holds |
|---|---|
| fixed at the start | what would have paid best in the first ten minutes, for ever |
| LRU | every leaf from its first miss, evicting the least recently used |
| hindsight, fixed | the one list that gains most over the two hours, packed greedily by gain per byte |
| hindsight, by period | the same choice made anew for each ten minutes, knowing them in advance, and paying for backfills |

Only the planner lifts templates or lets one summary serve another's queries, and only it pays for draining. So the hindsight rows are
strong rivals and not bounds.

## Results

Modelled cores for queries, backfill and upkeep together, and the share of leaves answered from a summary; seeds 1 and 2.

| policy | 256 MiB | | 1 GiB | | 12 GiB | |
|---|---|---|---|---|---|---|
| no summaries | 0.74, 0.70 | 0% | 0.74, 0.70 | 0% | 0.74, 0.70 | 0% |
| fixed at the start | 0.70, 0.54 | 2%, 4% | 0.65, 0.51 | 14%, 13% | 0.65, 0.50 | 27%, 30% |
| LRU | 2.10, 2.05 | 20%, 16% | 1.76, 1.12 | 64%, 66% | 0.79, 0.76 | 91%, 91% |
| **planner** | 0.55, 0.48 | 44%, 44% | 0.42, 0.36 | 76%, 74% | 0.36, 0.30 | 88%, 87% |
| hindsight, fixed | 0.51, 0.45 | 4%, 10% | 0.38, 0.33 | 19%, 19% | 0.29, 0.27 | 57%, 58% |
| hindsight, by period | 0.37, 0.34 | 19%, 17% | 0.26, 0.22 | 52%, 51% | 0.22, 0.21 | 75%, 73% |

At 12 GiB the planner built 8,566 and 9,289 summaries, and LRU about 49,000. At 256 MiB LRU built over 400,000.

## What it says

- **Admitting everything is worse than having no summaries, even with ample room.** I had expected it to lose only when memory
  is short. Each ad hoc query buys a backfill of two copies and then upkeep that nobody uses.
- **A list made at the start keeps little of the gain**, because viewers move on. This is the hand-written recording rule.
- **The planner costs 1.4 to 1.7 times the clairvoyant policy**, and 1.1 to 1.2 times the best fixed list. Part of that is promise 5:
  it must take on shapes that never repay their upkeep, which is also why it answers far more of them.
- **Summaries save only about half of this CPU.** With a scan at 7 ns a sample, they earn their place by the wait of wide panels.
  `layers.md` has that measured on a running cluster.

We kept the planner as it is. The replay gives a way to try a shorter idle life for costly summaries, which I would try first.
