# Warnings that differed at each step took a gateway to any amount of memory

**Found by** the model that tested stress, as a regression.

**How it showed.** Twelve subqueries of `histogram_quantile(time() * k, nope)` took a gateway with `--memory 256MiB` past 1 GiB, and past its timeout. So did a bad `le` on series with names of 1 MB.

**Cause.** The ledger kept every text, uncharged, and then copied and printed them all, although an answer lists ten. The second case had another cause than the report guessed: a heap profile showed
the labels. Their bound took `count_values` to make as many series as it is given, but it can make new ones at every step.

**Fix.** The ledger keeps 40 warnings and 40 infos, and only hashes of the rest, to count them. Both are charged, also across slices. An answer with counted notes is not extended from the cache.
`count_values` charges each new series for the labels that the query can make, and columns leave long ones to the engine.

**Tests.** `TestWarningsThatDifferAtEachStepAreCountedAndCharged` and `TestLabelsAreChargedForEachSeriesThatCountValuesMakes`. The script's first case gets 422 after 2 s, at 117 MiB. The second is answered, at 364 MiB.

**Cost.** A query with over a million different warnings for each 256 MiB of `--memory` gets 422.
