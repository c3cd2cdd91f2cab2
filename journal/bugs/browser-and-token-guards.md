# Three gaps in the guards

**Found by** the model that tested under stress.

| how it showed | cause | fix |
|---|---|---|
| With `--no-auth` off loopback, a page could use admin routes after DNS rebinding | the rule applied to loopback listeners only | it applies to all |
| A cross-site `GET` could start a backup page or a profile | the library's check passes every `GET` | write and admin routes are checked as if posted to |
| A removed token worked for as long as the file kept changing | a change counted only once two reads agreed | it counts at the read after the one that shows it |

**Cost.** Without tokens, the status page's buttons work only under an IP address or `localhost`, as the manual always said.

**Tests.** `TestAnotherSitesPageCannotUseAnAdminRoute`, `TestARemovedTokenStopsWorking`.
