# The remote write compliance suite did not pass whole

**Found by** the model that added [exemplars](../exemplars.md). The suite was read for this entry, and not run again.

| the suite asks for | outcome |
|---|---|
| `Accept` and `Accept-Encoding` with a 415 | Fixed. They were simply missing. The test of replies to writes in internal/api checks them. |
| 400 for a series with no sample, or for metadata outside the symbols | Not changed. The released manual says that both are ignored, and a 400 makes Prometheus count the batch's stored samples as failed. |
| 415 for an unknown parameter of the content type | Not changed. A sender that adds `charset=utf-8` works with every release, and would lose all its samples. |
| 400 for samples out of order, and the rules of the `stateless` modes | Not changed. The sixth promise includes late samples. |
