# A gateway kept each query's whole dashboard header

**Found by** a model that tested the limits.

**How it showed.** Queries with a new `X-Dashboard-Title` of 900 kB each took a gateway of 256 MiB past 1 GiB within a minute.

**Cause.** The title was cut to 120 bytes by slicing, and the meter of costs kept that slice, and so the header, as a key.

**Fix.** The name is copied where it leaves the request. That costs one small allocation for a query that names its dashboard.

**Test.** `TestADashboardsNameKeepsNoPartOfItsRequest`.
