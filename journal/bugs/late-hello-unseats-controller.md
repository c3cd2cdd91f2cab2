# A new controller was left without a vote, and looked healthy

**Found by** `TestControllerIsReplaced`, on a machine whose disks were saturated.

**How it showed.** The leader logged "member removed" for the newcomer, and later listed it as up again. When another controller was killed, there was no majority. Three of about 38 runs failed under that load.

**Cause.** A newcomer gives a hello up after a second and sends the next, so a slow leader has several in hand. Each had looked for the seat before it waited. A late one then took the seat at the newcomer's address for a predecessor's,
removed it, and added it again without a vote. The newcomer had seen its vote by then, and asked for nothing more. Nothing showed the loss: `/-/ready` passed once a controller had caught up, and `decommission` counted every seat towards the majority that must remain.
Those two also opened a short gap at every join. 0.4.0 has the same code.

**Fix.** Seats change under one lock, and only if the seat is still what the hello found. A leader gives a vote to any member that has a seat and has caught up, also if it no longer asks.
A controller is ready once its seat has a vote, and `decommission` counts only voters.

**Wrong guesses.** The recent changes to when a leader steps aside. A round that drafts the map from an old list of seats. A port that two tests share.

**Cost.** A new controller is ready one commit later.

**Tests.** `TestALateHelloDoesNotUnseatItsSender`, `TestAMemberThatIsLeftWithoutAVoteGetsIt`, `TestANewMemberIsReadyOnlyOnceItsSeatHasAVote` and `TestAControllerWithoutAVoteIsNoPartOfTheMajorityThatMustRemain`.
