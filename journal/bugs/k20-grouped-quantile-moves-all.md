# `quantile by (node)` over small groups moves every value (open)

**Found by** the model that listed the known bugs from the journal.

**How it shows.** Over a million series the gateway fetches a gigabyte or more, and the query can time out. Its answer is never wrong.

**Cause.** A group's series lie on many shards, a few on each. An exact quantile needs them together, and bands save nothing for groups that small.

**Why it is open.** No fix was tried. It takes an exchange of values between nodes, by group, which is a new protocol.

**Test.** `TestKnownAQuantileOfSmallGroupsMovesEveryValue`, on 2,000 series.
