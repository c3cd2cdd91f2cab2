# A sum's record of loss reached members of 0.4.0

**Found by** the model that checked [the fix to sums](sum-of-extremes-varies.md), on a cluster of both releases. No release has it.

**How it showed.** With new nodes and a gateway of 0.4.0, 1,218 of 42,348 points were wrong, where 0.4.0 alone had none. The data had sums such as 3.4e38 + 0.1 - 3.4e38. With old nodes, a new gateway gave up the summary of a sum over a join.

**Cause.** The lowest byte of the rounding error had a new meaning at every level. An old gateway got an error with eight bits fewer, and did not read the terms again. A new one took an old node's last bits for a loss. `split.Termwise` had also taken the number of `Unmarked`, which gateways send each other in a result's key. I found that by reading.

**Fix.** `Leaf.At` gives a leaf the arithmetic of a feature level. At level 1 that is 0.4.0's, in replies, summaries and gateways. At level 2 a read asks for the record with field 145. Rows of the two kinds never meet: a summary answers only a read of its kind, and saved steps, windows and shared rounds are kept apart by kind.

| option, reasoned and not built | why not |
|---|---|
| clear the byte in replies at level 1 | The eight bits are already gone. |
| keep level 1's summaries after `finalize` | What their steps have lost is not known. |

**Cost.** At `finalize`, every summary of a `sum` or `avg` warms up again, on all nodes at once. [The old ones answer meanwhile](finalize-cools-sums.md), by way of a conversion. Level 1 adds without vector instructions. Neither was timed.

**Tests.** `TestSumsAreThoseOfTheLastReleaseUntilAnUpgradeIsFinalized`, `TestSummariesOfSumsAnswerAgainAfterAnUpgradeIsFinalized` and `TestModesKeepTheirReleasedNumbers`. A cluster of three nodes and two gateways also went from 0.4.0 through three mixes, back, forth and through `finalize`. No stage had a wrong point among its 42,000. That check allows a last digit in sums with no huge values, and 1e-9 over a join, which 0.4.0 rounds twice.
