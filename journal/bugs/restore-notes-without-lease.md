# A restore wrote its notes outside its lease

**Found by** a model that read the changes to loads. It was not seen in a cluster.

**How it would show.** After [a lost lease](lost-lease-doubles-in-silence.md), a stalled write of guessed markers or doubts would still be stored.

**Cause.** Notes go through a loader of their own, which lacked the lease's holder.

**Fix.** It has the holder.

**Test.** `TestNotesAreWrittenUnderTheLoadsLease`.
