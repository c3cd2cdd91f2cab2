# An answer lacked samples and had no warning, if a sweep came during it

**Found by** the model that tested suspects from the journal.

**How it showed.** 14 of 108,564 exact answers just above the floor were short, with no warning.

**Cause.** A shard attested the floor from before the read, and each series was loaded under the floor of its moment.

**Fix.** It attests the floor from after the read. Reading again was rejected: among a thousand shards some floor is always moving, so a long query might never end.

**Cost.** One more read lock for each shard and read. **Test.** `TestTheFloorIsFromAfterTheRead`.
