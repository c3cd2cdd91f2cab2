# The second warm replica stands by

Two replicas of a shard keep its summaries, so that losing one costs no exact reads. Both repeated every backfill. Both also did eager upkeep, because gateways preferred
one only loosely and a single read made the other eager for two minutes. Gateways now keep to one, by a rank that nodes can compute too.

| Option for the second replica | Outcome |
|---|---|
| Keep nothing | Not built. One lost machine touches a quarter or more of all metrics, and a leaf takes the exact path if any shard lacks its summary. |
| Keep only recent steps, and answer refreshes | Not built. A summary that covers five minutes must not answer an hour, even through a cache. |
| Keep only the steps on disk, and no members | Not built. It would halve the memory, but waking a hot shard takes [about a second](columns.md#restarts), just when a machine has failed. |
| Take the first one's panes | Not built. The saved form would do, since log positions agree. But the last four minutes must still be computed for the late sources, and I put that at a third of an hour's cost. So it saves about a third of warm-up, for a new protocol. |
| **Put the backfill off to a beat of five minutes, and do an expression's together** | Chosen (ab5e3a2). It needs no message. |

The price is that a wide summary has one copy for its first two and a half minutes, on average. If that replica fails meanwhile, the leaf takes the exact path until the other has
filled it. That starts when the map shows the failure, at the third read in a row, or when a peer asks before it stops.

At 80,000 queries a minute, in the setting of [the live edge](live-edge.md), a backfill evaluated each series for 1.2 summaries on the preferred replica and for 2.4 on the other. I had guessed 3.
Passes are apart for each step as well as each expression, and adding and packing, a quarter of warm-up, cannot be shared. That should take about a sixth off all warm-up, but [the one run with and without it](live-edge.md#all-of-it-together) did not show a gain.

A wide idle part is also visited every four minutes and not two (407277b). I first did that for all idle parts, and a test showed that a silent series was then folded late.

## Not built: starting from other state

- **From a first load's exact read.** That read goes to any replica, and is merged over shards. The summary would still need a run for the newest minutes and one for the oldest, each with the fixed cost of every series.
- **From a stored value for each series and step.** Reading 2 kB would take about a fifth of the 4 µs that evaluating an hour does, for all later summaries of that expression and for first loads. It needs about
  2 kB of disk an hour for each hot series and expression, and the result cache's check for later writes. It is the largest saving left in warm-up.
- **Ad hoc queries** in the benchmark mostly have windows of their own, such as `[9m15s]`, so no kept state would serve them.

## Under faults

One run at a689e5c, seed 97, with a node killed, another paused for 15 s, 40 MB of the third's `steps` overwritten with random bytes, and the first stopped cleanly, all within two minutes.
None of 45,700 queries failed, and none of 2,491 checked answers differed. The panel p99 was 32 ms. I have no calm run of that seed to set beside it.
