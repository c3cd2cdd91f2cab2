# The map froze behind a member that could not be dialled, and a damaged log stopped its controller

**Found by** an earlier model, by argument. Both showed in tests with real sockets and disks.

**How it showed.** A leader with an old log wrote no map while a member that was ahead of it sent heartbeats but took no calls. A `raft.db` with a bad head ended its controller at each start, and one with bad pages made it panic.

**Cause.** The leader fetched what it lacked by dialling the member. And nothing read the log with damage in mind.

**Fix.** The request rides on the heartbeat's reply, and the member calls back with `control.show`. A controller first reads its log through without writing, and if that or Raft's start fails or panics, it moves the log and the
snapshots to `damaged/` and starts as an empty member, which catches up before it votes. A lock, a full disk or a lack of permission is no damage.

**Test.** `TestALeaderAdoptsFromAMemberThatItCannotDial` and `TestAControllerWhoseLogCannotBeOpenedStartsWithAnEmptyOne`.

**Attempts and guesses.** Judging by the error of an ordinary open would have set a good log aside on a full disk: the open writes, and bbolt hides the cause of a failed resize.

**Cost.** The log is read twice at a start. It is a few hundred entries.
