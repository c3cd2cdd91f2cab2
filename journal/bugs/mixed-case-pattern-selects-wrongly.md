# A pattern with `A` and `[Aa]` selected the wrong series

**Found by** a model that tested the shortcuts of the read path.

**How it showed.** `([Aa]|A|A[Aa])|web[^-]+` also selected `aa`, and another such pattern lacked three jobs.

**Cause.** Prometheus parses with a fork of Go's parser, whose `Equal` ignores `(?i)`. So it may take `A` for `(?i:A)` when it factors choices. We parsed with Go's own, rewrote the wide classes and printed the tree, which put those two side by side where the user's text had not.

**Fix.** That rewrite is gone: [wide classes are compiled from Prometheus' own tree](../patterns-as-work.md). The rewrites that remain, and an index' prefixes, are used only if both parsers agree.

**Test.** `TestAMatcherSelectsWhatPrometheusDoes`, `FuzzMatcher` and `TestOddPatterns`.
