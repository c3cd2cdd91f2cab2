# Groups that lie in each other took minutes to parse

**Found by** the model that tested the fixes to patterns. 0.6.0 has it too.

**How it showed.** `(?:a.(?:a.…))` with 10,000 levels took 8 s to parse, in no turn and past every deadline. Twelve queries of 240 KB held four cores. `[` with many `[:` and no `:]` is quadratic too.

**Cause.** The parser flattens each sequence into its parent, so its limit of 1,000 levels never applies, and it goes over all the parts again at each level.

**Fix.** One pass over the text counts what the parser will go over again, as steps toward the request's limit, before anything is parsed. A limit on depth alone was the suggestion, but 1,000 levels around
a long text cost as much. Brackets in classes and in `\Q…\E` close nothing. A logged deletion keeps the earlier reading, which has no limit.

**Cost.** A pattern with many thousands of bytes at a depth of hundreds gets 422. The first 16 levels are free.

**Tests.** `TestWhatTheParserWouldGoOverTooOftenIsRefused`, `TestGroupsThatLieSideBySideCountAsNothing`.
