# A backlog with a rollout took a count for each pod

**Found by** the model that tried to break the changes to the quota. The first scrape of 3,000 pods took 61 s to send, and 2 s before [the change](backlog-meets-the-quota-of-the-present.md).

**Cause.** Each pod begins at its own millisecond, and each time took a count of the whole tenant.

**Fix.** A request's late series first try the room of the earliest together. Only those that do not fit are judged one time after another.

**Test.** `TestARequestOfManyTimesThatFitsIsJudgedInFewCounts`.
