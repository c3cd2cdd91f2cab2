# A member that could not reach the leading controller had no way round

**Found by** the model that tested the control plane.

**How it showed.** A gateway and a node were cut off from the leader alone. That gateway's misses made no summary in 90 s, and the node could propose no view, so a clean stop of another node stopped writes.

**Cause.** The other controllers only named the leader.

**Fix.** Each of the leader's methods has a twin, `relay.` and its name, which any other controller passes on unread. A member that is sent back to the leader which has just failed it uses the twin,
and tries the leader's own address every two seconds. A relayed call ends when that controller sees the leadership change.

**Test.** `TestAMemberThatCannotReachTheLeaderGoesThroughAnotherController`.

**Attempts and guesses.** Letting followers forward the plain methods needs a mark against loops in every request. Handing the leadership over when all nodes are relayed was written and taken out: after one
hiccup of a busy leader all are, and an election is the last thing that it needs.

**Cost.** One more hop for such a member. It takes up to 2.7 s to find the way round.
