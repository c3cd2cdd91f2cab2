# A late sample from before the range hides a counter's reset

**Found by** the model that tested keys, and with an import by the one that followed up doubts. `increase` gave -2254 for 2542.

**Cause.** To find resets without decoding, a read compares each tile's first value with the last of the tile before. A merged tile can have one lane's old, late sample beside its siblings' newer rows. That sample passed for the lane's latest, so the reset in the next tile went unseen.
The rule for headers covered only tiles that go on after the range.

**Fix.** If the range cuts a tile at either end, its header does not say what a lane's last value in range is, and the lane's later tiles are decoded. A lane's first tile is exempt at its front, since nothing lies before it. So the usual read, whose first tile is cut, costs the same.

**Test.** `TestResetsAreFoundWhereverLateSamplesLie`. Its first form gave every series an absence and a late sample, and passed with the bug in place. It takes steady siblings.
