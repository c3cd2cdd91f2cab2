# The last samples of a surviving replica were withheld

**Found by** the model that tested the clients.

**How it showed.** When one replica stopped and a target ended, the other's stale markers got 202 and were in no answer for 15 minutes, so dead pods were counted.

**Cause.** Only a later sample of the same series could release what was held, and a stale marker has none.

**Fix.** Each second a shard's primary looks for series whose writer has been silent for longer than a scrape can take, and logs a release. Its clock decides only when that entry is written, so the copies agree.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store (the four cases in which a replica stops), and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** The newest time that a shard has from each replica would need no clock, but a shard may hold only series that have ended. A standby's `up` of 0 is released only if more follow, or an outage of the gateways would store it.

**Cost.** A primary walks its paired series each second. If nobody can write for an interval and 8 s, a standby's held scrape may be stored in place of the writer's next.
