# One node's slow link stopped all writes

**Found by** the model that tested replication, with a real rate limit below the rate of ingest. 195 of 250 writes got 503. It was a regression of [slow-link-never-catches-up](slow-link-never-catches-up.md).

**Cause.** Time on the wire no longer counted as silence, so a peer whose queue grew without end stayed alive. Once dropped, it was awaited again as a learner after 15 s.

**Fix.** Each node measures how long frames take to and from a peer, against the last time that there was no delay. A member is left out when frames to it take 3 s, or those from it have queued for 5 s,
while another member's link has been clear for 3 s. One large write delays all links alike, and so drops no one. The sender's verdict comes first, since a receiver cannot tell whose end is slow.
No write waits for a learner whose link has a delay. In the script no write fails, and the longest takes 6.3 s.

**Tests.** `TestANodeBehindALinkThatCannotKeepUpIsLeftOut`, for both directions, and `TestRandomFaultsWithSlowLinks` in internal/write/sim.

**Wrong guesses.** The first rule took the moment after a pause for a clog, and kept the node from leading for 30 s. A clog must last a second.

**Cost.** A few subtractions for each frame. A node whose uplink stays too slow leads again after 30 s, and is then deposed again.
