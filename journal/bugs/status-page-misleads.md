# The status page showed wrong things

**Found by** a model that looked at the page in Chromium. It numbered its finds S1 to S9.

| | how it showed | cause | outcome |
|---|---|---|---|
| S1 | 1234567384 read 1234567000, and infinities read NaN. A histogram was drawn as its count, unsaid. | Seven digits; JavaScript does not read `+Inf`. | Fixed. The legend names the count. |
| S2 | A tenant's rule, and its alert's link, graphed the default tenant's data. | The query box had no tenant. | Fixed. The link and the box carry it. |
| S3 | A tenant saw "0 B of 0 B". | A tenant's report has no budget. | The page and `plan` leave the figure out. The default tenant's report still has the cluster's budget, since operators ask that way. |
| S4 | A tenant's bytes were 0, or jumped twentyfold. | They count one replica's files and not its log, and replicas write files at different times. | They also count the samples that are in no file yet, at their size in memory. It stays an estimate, which moves when a file is written. |
| S5 | The bar gave one part's reason for all. | It read only the first. | Fixed: one line for each reason. |
| S6 | Tenants' alerts, summaries and queries looked alike. | The page ignored the field, and alerts had none. | Fixed, also in `rules list`. |
| S7 | A young metric gave "No series" over 7 days. | The end was rounded down to the step. | Fixed: it is rounded to 15 s. A long range may so miss a summary of longer steps, and take the exact path. |
| S8 | 0.9996 read 1, and axes lost digits. | One format of three digits served everywhere. | Fixed. |
| S9 | Only NaN gave a blank graph. A reload fixed "until". The repeated autumn hour moved the time. A long error squeezed names. | Each had its own. | Fixed. The leaf of `up[20s]` read `up[30s]`, which is the name of its summary: samples are kept in steps of 30 s for any window. The page says "samples of `up`". The API keeps the name, by which clients find the summary in the plan. |

**Tests.** `TestThePageShowsValuesAsTheyAre`, `TestThePageSaysWhoseARuleIsAndAsksAsThatTenant` and `TestATenantsBytesCountWhatIsInNoFileYet`.
None covers two reasons at once, the histogram's legend, the autumn hour or the columns' width.
