# A short visit of another version set apart the one that ran on

**Found by** the model that tested [my fix for upgrades](otlp-collector-upgrade-breaks-ratios.md), which caused it.

**How it showed.** Version 2 ran beside version 1 for three exports, with no start times. Ten minutes later `avail / size` was still empty.

**Cause.** The newcomer inherited the series at once, and the old writer was then refused for taking turns with it.

**Fix.** The shard remembers whom the writer inherited from. If that one is heard after a single sample, it gets the series back and the newcomer is set apart.

**Test.** Three cases of `TestWhichVersionsOfAScopeShareASeries`: two and three that take turns, and a rollback after one export.

**Cost.** The newcomer's first point stays in the series. Where both have true start times, the later process keeps the series, as between any two with equal resources.
