# A query that had lost its summary was refused after two minutes

**Found by** the model that listed the known bugs from the documents.

**How it showed.** Under overload a query was spared for two minutes after its summary last answered. If the next one took longer to warm, the swap cost it a 503.

**Cause.** The exemption was a fixed time.

**Fix.** It lasts for as long as the plan has a summary for the query that has yet to answer.

**Test.** `TestADisplacedQueryIsSparedUntilItsNextSummaryIsWarm`. `TestKnownAQueryWhoseSummaryIsGoneIsRefusedInTheEnd` shows what is still open.

**Attempts and guesses.** A query whose summary is gone with no successor is still spared for two minutes only. Sparing it for good would leave a cluster with a full budget, which is when summaries go, no way to shed load. The refusal for lack of file descriptors comes before a query is parsed, and is unchanged, as are wide queries that have lost both warm replicas.

**Cost.** More queries are admitted in a flood while summaries warm.
