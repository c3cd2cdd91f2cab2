# A sum timed out for the sake of its warning about resets

**Found by** the model that tested answers, after [the search for that warning](large-sum-lacks-reset-warning.md) had been bounded.

**How it showed.** `histogram_count(sum(sum by (g) (h)))` over a costly float leaf, with a `timeout` of 1.3 times what its values take, got 503 in three of three tries once a histogram had reset.

**Cause.** Marks that can collide above the leaves need a second evaluation of the whole query. The first one's values were dropped, whatever time was left.

**Fix.** The query is evaluated again only if the values took at most half of the time that is left. Otherwise it answers without the warning, as it does when the search is slow.

**Test.** `TestASumIsEvaluatedAgainForItsWarningOnlyIfThereIsTime`. The tester's script exits 0: five of six such requests got 200. The one 503 was not explained; the machine was crowded, and the values alone took 5.8 to 8.3 s against a timeout of 8.

**A second fix.** A second evaluation that was much slower than the first, or was refused, still failed the query. The first answer is now kept, and stands if the second fails or takes three quarters of the time left.
`TestASumKeepsItsValuesIfItsSecondEvaluationHangs` got a refusal before.

**A wrong guess** was that this would hold two evaluations' memory. Only the first one's result stays, and it is charged.

**Cost.** A query that has used a third of its time, waits included, lacks this warning.
