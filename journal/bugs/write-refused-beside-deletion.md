# A write that a deletion overtakes gets 503 (open)

**How it shows.** A write is held up for over a second, and one of its series is deleted meanwhile. Writes are promised to go on during a deletion.

**Why no fix is possible.** Take two histories. In one, the sender still waits, and its write should be stored. In the other, it gave up behind a proxy that hid the hang-up, sent the samples through another gateway,
and then had them deleted. Storing the first copy would [undo that deletion](abandoned-write-undoes-quick-delete.md). The gateway sees the same in both. Dropping the samples with a 2xx would lose those of the first history. A 503 is safe in both, since only a sender that waits repeats its write.

**Test.** `TestKnownAWriteThatADeletionOvertakesIsRefused`.
