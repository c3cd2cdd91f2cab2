# An independent check of the last speed changes

A model that wrote none of them tried to get a wrong answer, a lost sample or a crash out of the speed changes from 4c8455b0 to b80532c9. It found none.
The programs below were for this check only, and are not in the repository.

## Poison

A patched build made any use of a returned buffer show. `pool.Put` overwrote the whole slice, and ended the process if that was done twice. `pool.Get` ended it if a spare had been
written to, and handed out garbage. Slices with pointers were only cleared. `Shard.Apply` overwrote the labels that it had borrowed. Every row used that build.

| what | how much | result |
|---|---|---|
| the tests of `read`, `rpc`, `store` and `write/host` | once | passed |
| large replies, large quantiles and filtered summaries by pod and `le`, with new and late series between rounds, and clients that hang up | 1,540 answers and 2,504 hang-ups; under the race detector 481 and 5,158 | all equal to Prometheus' engine, and no race |
| `stddev_over_time`, `deriv`, `predict_linear` and sums over 15 kinds of values, such as 10¹⁵ plus noise, last-bit noise, subnormals, overflow, NaN, infinities and stale markers; before and after a restart | 660 answers each with AVX-512, with AVX2 and with neither | equal within 10⁻⁹, relative or absolute, which says little of the tiny values |
| pipelined, chunked, slow and vanishing clients, with and without TLS | 5,831 acknowledged writes, and 453 under the race detector | a sample of each was read back. The gateway did not negotiate HTTP/2 |
| remote write 1.0 against Prometheus' generated decoder, with lengths around 127 and 255, and one bit flipped in half | 4,952 messages | the same samples. Eight more were accepted with invalid UTF-8 in the name of a label that had no value |
| fuzzing `usualSample` and `cutUsualLabels` against their slow twins | 210,000 inputs | equal |
| `chaos --mixed` without AVX-512: seed 9151 with ten faults, and seed 9152 with nine, 12 nodes, `--widen` and a bucket | 9,799 answers of the ledger | every promise kept. In the first, `kill-node` missed the p99 target (281 ms), on four cores of a crowded machine |

## Only read

- Summaries divided by leaf (8bb3c968). Planner, node and gateway all hash the key of the summary's own leaf, and a node attests each shard, so a wrong pick can cost only time. No run here is known to have divided a shard.
- News that confirms reads once twins have parted (e74be0ca). The argument of `hint.Epochs` needs only an opened view.

## What changed

The reflection into `net/http` [was removed](gateway-cost.md). Three failures of tests had a cause:
[the half push](bugs/half-push-spreads.md), [a sync that hung](bugs/sync-waits-for-new-primary.md), and [a command that a busy gateway refused](bugs/paused-gateway-undoes-delete.md).

One has none. In `TestALoadedClusterRollsForwardAndBackAndFinalizes`, a node stopped cleanly four seconds after its start, as on `SIGTERM`, and the test had sent none.
The machine was shared, and its process ids wrapped within minutes, so a stray `kill` is the likely cause. That is not proven.
