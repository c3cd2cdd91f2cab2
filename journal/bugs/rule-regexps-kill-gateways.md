# Regular expressions in rules kill every gateway at every start

**Found by** a model that tested the fixes of limits. A file of 311 KB took gateways of 256 MiB past 768.

**Cause.** Every gateway kept each selector's compiled expressions. Separately, YAML's aliases let 168 KB make 600,000 rules.

**Fix.** Only the text is kept, and it is compiled when rules are matched against it. A namespace may have 100,000 rules. The same file took 188 MiB, and 20 MB of host lists 190. Loading still parses each expression once. At first a gateway's other rules waited for that. Now a group waits only if its own namespace has changed, and a gateway that starts takes no groups until it has compiled all.

**Tests.** `TestAGroupKeepsNoCompiledRegularExpression` and `TestAliasesCannotMakeAnyNumberOfRules` in internal/rules/ruleset. `TestOtherRulesGoOnWhileANamespaceIsCompiled` in internal/rules/ruler.
