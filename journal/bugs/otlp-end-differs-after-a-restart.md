# An old version's end can come late after a node's restart

**Open.** `TestAMetricThatMovesAnswersLikeItsTwin/with_faults` sends the same to a metric that moves and to one that stays. It failed once in the full suite on 63856b2e, and then in 1 of 24 runs on a loaded machine.
The test is unchanged, and still in the suite.

**What differs.** Both failures are alike. A node restarted during a move, about a second before the query, and so about when a library's new version first exported.
An older version's series, which had one point, ended a step later in the metric that moves: at least one more minute of it showed. No stored point differed in those answers.

**Likely cause, by reading only.** A gateway asks for [that stale marker](../../docs/internals/otlp.md#ending-renamed-series) only while the new series is new to it. If a write fails after one metric's series has become known
and before its marker is stored, the retry no longer asks. The marker then comes from another gateway's first export, or not at all, and the old series shows for up to five minutes.

**Not tried.** A series could stay new until its request has wholly succeeded. We do not know whether 0.5.0 has the fault.
