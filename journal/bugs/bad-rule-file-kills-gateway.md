# A bad rule file of 255 KiB ended its gateway

**Found by** the model that tested limits, with 4,000 files joined by `cat`.

**Cause.** The YAML library words an error for each pair of equal keys, here 8 million. It also builds a whole tree before anything can weigh it, and no budget covered a request's body.

**Fix.** Keys are checked with a map before the library decodes them. A body and its parsing are charged before they take memory, the latter by counting punctuation. The file gets 400, and the gateway stayed at 18 MiB.

**What lost.** Refusing repeated keys anywhere in a file: generated manifests repeat them in metadata that is never read. A true upper bound on the nodes would be over twice the need of ordinary files, and refuse those.

**Tests.** `TestACostlyFileIsRefusedCheaply` in internal/rules/ruleset; `TestAFileThatCannotFitIsRefusedBeforeItIsParsed` and `TestLargeFilesAreParsedInTurn` in internal/rules/ruleapi.

**Cost.** A small gateway refuses a large file: with 256 MiB, from about 6 MiB on.
