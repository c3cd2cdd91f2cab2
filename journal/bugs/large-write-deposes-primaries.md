# One large write was never acknowledged, and caused hundreds of failovers

**Found by** the model that kept the record of requests, with 1.7 million samples in one request over links of 100 Mbit/s.

**Cause** and **fix** are those of [slow-link-never-catches-up](slow-link-never-catches-up.md), on the live path. Also, a write waits 12 s and not 4 while all members are alive and one is still taking in a frame,
since a retry would only send it all again. The script's write gets 204 at the first try, with no failover.

**Test.** `TestAnEntryThatIsSlowToArriveCommits`. Entries are still not cut, so other writes wait behind a large one: 3.6 s in the script.
