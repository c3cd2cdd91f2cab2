# A deletion on nearly full disks leaves its metric in the list of names

**Found by** a model that tested widening, and one that tested the operator's tools. The name stayed in 20 of 20 look-ups.

**Cause.** Each piece worked on a copy of the deletion's state, and the note that news was owed was not copied back.

**Fix.** All pieces share the one state.

**Tests.** `TestADeletionInPiecesSendsItsNews`.
