# Short outages that recurred held a recording rule for all of their span

**Found by** the model that tested the core, which also wrote the fix. One of a rule's series ended unmarked before eight outages of 7 s, with up to 60 s between. The rule stored nothing until 125 s after the last.
With more outages, 100 s apart, that lasted 17 minutes. 0.4.0 does not have it: the joining of outages caused it.

**Cause.** An outage joined a hold if it began within twice that hold's length, which included the calm between the earlier ones. So each join about tripled the reach.

**Fix.** It joins only if it begins within twice the length of one of the hold's outages, after that one.

**Test.** `TestTheCalmBetweenOutagesProlongsNoHold`.
