# Nothing looked for damage in the bucket

**Found by** a model that read the journal.

**How it showed.** A month after a byte of an object had changed, `status` passed and no alert fired, although no node had those samples.

**Cause.** An object of old samples was read back once, before the local copy went, and any other object never. The hourly listing compares only sizes.

**Fix.** Each primary reads all of its head's objects, over and over. A bad one joins those that the listing lacks, so the same code reports it and saves it again.
It stays named until it reads well or leaves the head. An error counts too if the bucket otherwise answers, since a bad sector gives an error and not wrong bytes.

**Options that lost.** A scrub in the store would read each object three times, and miss the backup's other objects, which a node can still replace. A weekly timetable would leave a small bucket unread for days.
A fixed order would never reach its end on a node that often restarts.

**Cost.** Each node reads up to 64 KiB/s and one object a second, or its share of the bucket once a week if that is more. A finding is forgotten when the primary changes, until the next pass.

**Test.** `TestDamageToTheOnlyCopyIsNamedWithNoQuery` and `TestADamagedObjectIsSavedAgainFromTheNodesFile` on clusters, and `uploader/scrub_test.go` on a simulated clock.
