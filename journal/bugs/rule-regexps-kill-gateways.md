# Regular expressions in rules kill every gateway at every start

**Found by** a model that tested the fixes of limits. A file of 311 KB took gateways of 256 MiB past 768.

**Cause.** Every gateway kept each selector's compiled expressions. Separately, YAML's aliases let 168 KB make 600,000 rules.

**Fix.** Only the text is kept, and it is compiled when rules are matched against it. A namespace may have 100,000 rules. The same file took 188 MiB, and 20 MB of host lists 190. Loading still parses each expression once, and a gateway's other rules wait for that.

**Tests.** `TestAGroupKeepsNoCompiledRegularExpression` and `TestAliasesCannotMakeAnyNumberOfRules` in internal/rules/ruleset. `TestKnownOtherRulesWaitWhileANamespaceIsCompiled` shows the wait that is left.
