# During a backlog, look-ups built refused indexes again and again

A model that tested [the budget for indexes](../what-can-be-rebuilt.md) found it, before any release had it. While a backlog left indexes little room, look-ups with five filters took up to 52 s, and a node reached 110% of `--memory`.

**Causes.** A refused column was tried again once there was twice its room. Each refusal freed room, so the shards of one read took it from each other in turn, up to 24 times.
And the read still held the items of those columns, which pointed to them and counted nothing.

**Fix.** A read that has been refused a column builds no other. A closed item lets go of its column.
In two runs the longest look-ups then took 3 and 9 s, and the peaks were 105 and 98%. What takes the first past 100 was not traced.

**Tests.** `TestAReadThatWasRefusedAColumnBuildsNoOther`, `TestAClosedItemKeepsNothingInMemory`
