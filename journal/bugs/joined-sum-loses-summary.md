# A sum over a join can lose its summary with no need

**Found by** the model that checked [the fix to sums](sum-of-extremes-varies.md). It is new at feature level 2.

**How it shows.** In `sum by (node) (m * on (pod) group_left (node) info)`, one pod's series are 5, 3e-21 and 1e-60, and another pod's sum is negative. The gateway reads every series, although nothing cancels. The answer is right. On a real cluster, 4 of 170 sums and joins over ten kinds of input lost their leaves so. All four were of the `deriv` of gauges that are flat but for blips.

**Cause.** A leaf does not know which of its groups the join will add up, or with what factors. So any loss counts as unsure once the groups have both signs (`sumTraits.unsure`).

**Fix.** The final sums are judged. A factor changes no group's relative error, so no bound has to pass through the join, as I first thought. The leaf notes by how many bytes its groups may yet cancel, and both evaluators note how far any sum lies below its largest term. The terms are read only if the second passes the first.
The two are taken over all groups, which errs toward reading the terms.

**Cost.** One comparison for each term that a gateway adds.

**Test.** `TestAJoinedSumOfBothSignsNeedsItsTermsOnlyIfItCancels`.
