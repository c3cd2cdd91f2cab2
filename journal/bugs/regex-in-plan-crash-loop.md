# A short query entered the plan and took every member past its memory at each start

**Found by** the model that tested under stress.

**How it showed.** Twenty matchers of the form `(?:a......){1000}`, 12 KB in all, compiled to 500 MiB. The query timed out three times, which counts as demand, and from then on every member compiled it whenever it loaded the plan.

**Cause.** Nothing bounded what regular expressions compile to, in a query, a `match[]`, a search of the plan or a stored leaf.

**Fix.** Package `pattern` measures an expression from its syntax tree. A request's expressions may compile to 100,000 steps more than their texts have bytes, so lists of values are not limited at all. The check runs on the lexer's tokens, because the parser compiles. A stored leaf over the limit is decoded without compiling. It keeps its key, so plan hashes still agree, selects and serves nothing, and goes as an unused summary does.

**Test.** `TestHugeRegularExpressionsAreRefused`, `TestAVariableWithThousandsOfValuesGetsASummary` and `TestAPlanWithHugeExpressionsLoadsWithoutCompilingThem`. Folders that b9c9931 had left with the reported leaf in the plan were also started with the fixed program: each member took 8 MiB, the samples were there, and the planner drained the summary after ten minutes.

**Attempts and guesses.** A flat limit of a few megabytes, as the report proposed, would have refused a Grafana variable with escaped dots, which compiles to 40 bytes for each of its own. The first fix counted only size. Timing the compiler then showed that 10 KB of `\S` takes 14 s, so a query of those would still have held every member up for minutes at each start. Wide classes count as 200 steps each (`TestClassesThatAreSlowToCompileAreLimited`).

**Cost.** A query with a regular expression is lexed twice. Expressions that Prometheus would take can get 422.
