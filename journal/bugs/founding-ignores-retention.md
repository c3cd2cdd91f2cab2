# A new cluster could miss one controller's `--retention`

**Found by** the model that tested the operator's tools.

**How it showed.** In 8 of 20 foundings with `--retention 1y` on one controller of three, the floor was 15 days back for good.

**Cause.** The leader founded the map once the nodes had joined, before it had heard its peers' flags.

**Fix.** It waits to hear every seated controller, for up to ten seconds of its term. 0 of 20 foundings miss the flag.

**Cost.** A founding with a controller down takes up to ten seconds longer. That controller's flag can then only raise the retention from there on.

**Tests.** `TestANewClusterHasTheRetentionOfAControllerThatIsHeardLast`, `TestAClusterIsFoundedThoughAControllerStaysDown`.
