# An alert storm kills one gateway after the other

**Found by** a model that tested limits. 20 rules fired for 20,000 pods each, and a gateway of 256 MiB passed 768.

**Cause.** The only limit was for each rule. A task that made up for an outage also sized itself by the series from before it.

**Fix.** Each new alert is charged before it is kept. Gateways tell each other what they hold, so the budget also holds after a takeover. A task ends at 500,000 samples. The same case took 193 MiB.

**What lost.** Failing the evaluation would page nobody, and would keep the rule's earlier alerts from resolving. So only the new alerts that do not fit are left out, and a rule can always have ten.

**Cost.** A rule's 100,000 alerts need about 1 GiB of `--memory`. More gateways do not hold more alerts.

**Tests.** `TestAStormKeepsToItsMemoryAndEveryRuleStillFires` and `TestMakingUpForAnOutageInWhichManySeriesBeganTakesSmallSteps` in internal/rules/ruler.

**Open.** 100,000 alerts a rule and 32 MiB a file are promised for any gateway: `TestKnownASmallGatewayHoldsFewerAlertsThanARuleMayHave`. A gateway with too little memory for them says so, and the manual gives the sizes. The other choice is to pass `--memory`. `TestAGatewayNeedsAGibibyteForAllTheAlertsThatARuleMayHave` keeps the figure true.
