# Three tests that failed on crowded cores

**Found by** models that ran the end-to-end tests on three cores. A fourth showed [a bug](deleted-summary-finishes-its-series.md).

## `TestTheStatusPageInABrowser`

**How it showed.** Five failures were seen with three or four copies at once. Those that were read had the wrong first row on the second page of summaries.

**Cause.** The test pins a query and repeats it until the summary answers. On slow cores that is ten misses or more, so the planner rightly added a summary or two about ten seconds later, and the test counts on exactly 1,201.

**Fix.** The test freezes the plan before that pin. It now also requires the page's notice of that, and unfreezes before it requires that there is no notice. Ten of ten runs passed, five at once.

## `TestAHotShardGainsReaders` and its twin with zones

**How it showed.** With six such clusters on three cores, all six gave up waiting for a fourth holder. With three, all passed in 39 s, and each busy node had about a fifth of a core.

**Cause.** No node is hot below a tenth of a core, averaged over two minutes. Half a core for a cluster and its checks does not give three nodes that.

**Fix.** Where there are fewer cores than clusters that may run at once, these two run alone. Their load, waits and checks are the same. Three copies of both on three cores then passed, in 40 to 45 s each. Other processes that take most of the cores can still fail them.

**An option that lost.** A node with a backlog could count as hot however little it uses. One large query on an idle cluster would then earn readers for 26 hours.
