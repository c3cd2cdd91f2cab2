# A backtest of noisy alerts kills its gateway

**Found by** a model that tested limits. A gateway of 256 MiB passed 768 in 22 s.

**Cause.** The limit of 10,000 firings was for each of 200 rules.

**Fix.** All backtests' lists share an eighth of the memory. Every firing is still counted. The same case succeeded with 183 MiB.

**Tests.** `TestABacktestCountsAllFiringsAndListsThoseThatFit` in internal/rules/history.
