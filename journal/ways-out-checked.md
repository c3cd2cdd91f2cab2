# Remote read, federation, zipped bodies and the page, checked by a second reader

The model that tested wrote none of this code. It ran real processes on four cores of a busy machine. Its scripts were for one use, and are not kept.

## Found

**Behind a proxy that sets `X-Scope-OrgID`, the page showed one tenant's answer under another's name.** A link with `tenant=bank` gave
shop's series under "tenant bank". Nothing leaked, since the reader was shop, but the answer was wrong. The page now repeats its header in the URL, and the
gateway refuses a request whose two copies differ. A reply header that names the tenants would also work, but every query would carry it.
`pinned_tenants` does the same for commands, with a hash that the page cannot compute. A gateway of 0.5.0 ignores the parameter.

**The page said "No spike lies between the steps" while a whole series lay there.** It now counts such series, but still does not draw them.
That, and links that outlast the default tenant's name, are [known issues](../README.md#known-issues).

**`all_tenants=true` shows what a tenant's retention hides,** with any unbound read token. The engine does that on purpose, for queries too, and the manual now says so.

## Held

| promise | what was tried | result |
|---|---|---|
| A reply has every acknowledged sample, and none that is expired, deleted or another tenant's | 1,500 series with histograms, stale markers, a pair and samples in random order, read in pages of 128 KiB with and without `dedup`. Meanwhile three metrics were widened, three nodes were killed and three paused, and then all four were killed | 452 remote reads and 216 federations, all right |
| Pages leave no gap | 18,000 series with control bytes, long values and labels such as `__tenant_id__`, for one, three and all tenants | every count right, and remote read in order |
| A long series is whole | 3 million samples, then from a `file://` bucket after a restart; a pair of 400,000 with holes | all right; the pair's count and sum equal a query's |
| No part passes for the whole | the bucket's folder taken away | 503 |
| Memory | 48 reads of that series at once, with 512 MiB each for node and gateway | 22 replies, and the others 422 or 503; peaks of 499 and 179 MiB |
| Repaired series | remote read beside a range selector, after two repairs | equal. `dedup=false` shows each revision as a replica, as in a query |
| Level 3 | members of 0.5.0 in the cluster, and then none | 400 until `upgrade finalize` |
| Bad bodies | each prefix, and each byte changed, of gzip and zstd for remote write and OTLP | 400 for every prefix but the empty one. Changed bytes stored no new series |
| Bombs | 1 to 4 GB of zeros, twelve at a time, with 128 MiB | 413, 415 or 503 within a second. The peak was 122 MiB, or 161 with the program's mapped pages |
| New paths need the old ones' tokens | 1,792 combinations of path, method, token and tenant | the same status each time |

Not tried: experimental functions, remote write 2.0's modes, and tokens during the faults.

## The page's older tests

`TestThePageShowsValuesAsTheyAre` is as strict as it was. `TestPageShowsAHalfPushAndKeepsTextAsText` had swapped a drawn line for a description that is set
before anything is drawn. It now needs the canvas too, and the tests that call `awaitInk` count pixels.
