# A sum timed out for the sake of its warning about resets

**Found by** the model that tested answers, after [the search for that warning](large-sum-lacks-reset-warning.md) had been bounded.

**How it showed.** `histogram_count(sum(sum by (g) (h)))` over a costly float leaf, with a `timeout` of 1.3 times what its values take, got 503 in three of three tries once a histogram had reset.

**Cause.** Marks that can collide above the leaves need a second evaluation of the whole query. The first one's values were dropped, whatever time was left.

**Fix.** The query is evaluated again only if the values took at most half of the time that is left. Otherwise it answers without the warning, as it does when the search is slow.

**Test.** `TestASumIsEvaluatedAgainForItsWarningOnlyIfThereIsTime`. The tester's script exits 0: five of six such requests got 200. The one 503 was not explained; the machine was crowded, and the values alone took 5.8 to 8.3 s against a timeout of 8.

**Attempts and guesses.** To keep the first values and fall back on them would need no estimate, but holds two evaluations' memory in a query that already does not fit. It was not built.

**Cost.** A query that has used a third of its time, waits included, lacks this warning. A second evaluation that is over twice as slow as the first can still time out.
