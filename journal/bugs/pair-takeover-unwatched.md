# A pair that sends no `up` is not watched

**Found by** a model that tested the fixes of alerts. A takeover gave 17 false all-clears of 20.

**Cause.** Pairs were known only by `up`.

**Fix.** If a tenant has no paired `up`, gateways watch the smallest paired metric among the first 32 that its rules read in short windows. The cost: one count of those metrics after each load, and then more and more rarely, down to four an hour, also where there are no pairs.

**Tests.** `TestATakeoverIsNoticed` in internal/rules/ruler.

**Later.** The jobs that send no `up` are also watched beside those that do: `TestAPairWithNoUpIsWatchedBesideOneThatHasIt`.

**Rare scrapes.** Jobs that are scraped less than once a minute were left out, since their takeover would pause all of a tenant's rules for minutes. They are now watched, and pause only the rules whose selectors have series of those jobs.
That costs each rule one count for each selector when such a scrape is overdue. `TestOnlyItsReadersWaitForTheTakeoverOfAJobThatIsScrapedLessThanOnceAMinute` shows it.
