# The status page lost a reader's choices, and misnamed its counts

**Found by** models that tested the page in a browser.

| how it showed | cause | fix |
|---|---|---|
| "live series 11" above a metric with 70 | A tenant's figure counts active series, and the lists count ended ones until they retire. | Each has its own name, and the lists say what they include. The counts are unchanged. |
| A link lost the limit, the filter and the picked series. | They were in variables. | The link holds them, until the query changes. |
| A zoom in an older "until now" link jumped to the present. | The flag for the next run also decided moves. | A move follows the present only if the graph ends within a minute of it. |
| One tenant's graph or chosen value stayed under another's form. | Nothing cleared them. | A change of tenant does. |
| A second click on Cancel said "was not stopped". | The button stays until the next list. | The page asks once, unless that fails. |
| A mistyped tenant looked empty, and was then listed. | Gateways list every name that was asked about. | A notice names it, and the page leaves such names out of its list. `tidemark tenants` keeps them, since a tenant with only history looks the same. |
| The default tenant's list had all tenants' metrics, under stored names. | Its name stood for all. | Only a link with no tenant counts all, and names are shown as `[shop] m`. |
| "Samples/s" did not say that it is a mean. | | It does. |
| An "until" in 1960 was answered for now. | An end below 1 counted as none. | Only an empty or impossible one does. |

**Tests.** `TestALinkKeepsItsViewAndItsTime`, `TestThePageKeepsTenantsApart`, `TestThePageCancelsOnlyWithTheAdminToken`.
