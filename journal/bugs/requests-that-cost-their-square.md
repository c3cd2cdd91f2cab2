# Some requests cost the square or the cube of their size

The tests that grow each route's and each kind of entry's input tenfold found these, and [a deletion's overlapping selectors](overlapping-selectors-fill-a-node.md).

| how it showed | cause | outcome |
|---|---|---|
| `sum by` of 4,000 labels allocated 159 MB. | The table of demand built a key by adding to a string. | Fixed. |
| `format_query` of 200 KB in 490 levels allocated 26 GB in 4 s, and could not be stopped. Resident memory stayed at 278 MB. | Prometheus' formatter prints each subtree again at each level. | Fixed: it is given one node at a time. That replaces [a limit](format-refuses-long-or.md). |
| 400 levels of `abs` allocate 297 MB to format, and 62 MB to evaluate. | The same, and a leaf's text is built again at each level. | Fixed: a chain is built once. That still copies its text at each level, so at most 500 times. |
| An entry that evicts descriptions of 20,000 tenants took 3.2 s of CPU, and of 2,000 tenants 47 ms. For exemplars it was 1.2 s and 16 ms. | Each eviction looks for the largest tenant among all. | Fixed: an entry ranks the tenants once, in a heap. Its result is the same. |

**Tests.** `TestTenTimesTheRequestAllocatesAboutTenTimesAsMuchOnEveryRoute` takes the routes from a gateway's log, and `TestEveryKindOfEntryHasItsDimensions` the kinds from the decoder, so a new one fails until it is listed. Also `TestTenTimesTheEntryAllocatesAboutTenTimesAsMuch`, `TestNestingCostsNoMoreThanItsShare`, `TestAQueryIsFormattedAsByPrometheus`, `TestEvictingFromManyTenantsCostsInProportion` and `TestManyTenantsAreTrimmedInFewComparisons`.

**What they miss.** They count allocation. Work that allocates nothing has no counter: the last row came from printing CPU times once. Routes that take only a few names and numbers are listed, and not grown.
