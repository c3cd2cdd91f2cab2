# New series got 400 for a minute after a stall

Found by the model that tested the leads.

**Cause.** A slow count barred the next for fifty times its duration.

**Fix.** A 400 rests on a count that began after the claim arrived; any doubt gives 503. A write with stale markers stores those first, and asks again. A tenant that stays over its quota costs the nodes more counts.

**Tests.** `TestAnEndMakesRoomAtOnce`
