# A new owner does not wait for the end of a backlog

**Found by** a reading of the code. It recorded a dip.

**Cause.** The last part of the wait was only in the old owner's memory.

**Fix.** It is saved with the rule's state.

**Tests.** `TestTheNextOwnerWaitsForTheLastSecondsOfABacklog`.
