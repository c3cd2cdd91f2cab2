# A search of the plan compiled its regular expressions on the leader

**Found by** a model that tested 0.2.0, as a lead.

**How it showed.** Two clients repeated `/api/v1/plan?search=` for 8 s, with expressions just under a query's limit. The leader's peak memory went from 33 to 152 MiB. The [limit](regex-in-plan-crash-loop.md) holds for each request, and nothing bounds their number.

**Cause.** The gateway sent the search's leaves, and the leader decoded them to find the summaries that serve them.

**Fix.** The gateway finds those in its own plan, and sends their ids. The same run peaks at 40 MiB.

**Test.** `TestASearchBringsTheLeaderNoExpressionToCompile`.

**Cost.** A summary that the gateway has not applied yet is found by its text only. The gateway compiles the expressions once more.
