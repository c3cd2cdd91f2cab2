# One recording rule with long labels kills every gateway

**Found by** the model that tested the core. Three labels of 16 KB over 20,000 series took gateways of 256 MiB past 768, again at each start.

**Cause.** The rule's name and labels were copied into each series after the query's budget, and kept between rounds. Nothing was charged.

**Fix.** A result is sized before it is made. All unwritten results share an eighth of `--memory`: one that cannot fit alone fails, and one that does not fit now is retried. The labels of last results share a sixteenth, and a rule that finds no room does as a new owner would.

| gateways of 256 MiB, 20,000 series, one run each | peak |
|---|---|
| that rule | 40 MiB |
| labels that only just fit | 194 MiB |
| six such groups | 203 MiB |
| 600 groups with short labels | 250 MiB |

**Not chosen.** Waiting for the memory. A round writes its results in order, so a later task could hold what an earlier one waits for.

**Cost.** A rule with short labels can have about 400,000 series for each GiB. One whose labels are not kept reads its last result at each evaluation, if it has over 1,000 series. A backfill keeps to the limit for one result, but takes no part in the shared eighth.

**Tests.** internal/rules/ruler/results_test.go.
