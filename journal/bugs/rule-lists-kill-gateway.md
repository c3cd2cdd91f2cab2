# A few dozen lists of the rules at once ended a gateway

**Found by** the model that tested limits, with 2,600 rules and 64 clients.

**Cause.** No list asked for memory, and the YAML library takes twenty times its output.

**Fix.** A list of rules or alerts is charged to an eighth of the gateway's memory before it is built, waits its turn, and gets 503 after 30 s. YAML is made 100 rules at a time. All 64 lists succeeded, and the gateway of 256 MiB took 192.

**Tests.** `TestManyListsOfTheRulesStayWithinMemory` in e2e/rules; `TestFormattingInPiecesGivesTheSameText` in internal/rules/ruleset.

**Cost.** Large lists run one after the other.
