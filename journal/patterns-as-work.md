# Regular expressions as work like any other

Twelve bugs had two roots. Every decoder and parser compiled, wherever it stood: in a heartbeat, at a start, under a shared lock, and once for each concurrent read. And expressions were printed and parsed again.
[The manual](../docs/internals/patterns.md) has the result. Figures are from four cores of a shared machine with a load average near 100, one run each.

## How a matcher can wait to be compiled

`labels.Matcher` has one constructor, which compiles, and Prometheus' parser and engine take no other type.

| option | verdict |
|---|---|
| Tighter limits | They refuse ordinary variables, and nothing bounds the sum over a plan. |
| Bare matchers, and our own function in place of `Matches` | About 50 callers. One that is missed, or one in Prometheus, panics on the nil program. Each match needs a look-up by weak pointer. |
| A fork of Prometheus' package | It must be kept up for six fields. |
| **Set the private fields through `unsafe`** | No caller changes, and one that forgets to compile ahead is only slow. The names and types are checked at start, so a new Prometheus fails every test at once. |

The matcher's handle holds the program only once that matcher has used it. Otherwise a gateway's plan would keep every summary's program alive.

## What is costly

| | |
|---|---|
| printing a class like `[^-]` | 2 to 3 ms each. Gone, see below. |
| a list with escapes | 40 bytes and more for each of its own. Gone. |
| parsing a wide range under `(?i)` | 3 ms each, up to 500 of them. It stays, apart and one at a time for each tenant. To measure or check such an expression, `(?U)` stands in for `(?i)`. |
| counted repetition, long texts | up to 4 MB beyond the text. Likewise. |

To fold wide ranges ourselves would take a lexer that follows flags and parses classes. Only an attacker writes hundreds, so we did not. One compilation therefore cannot be interrupted. `label_replace` compiles at each run, so there they count 25 times.

## Wide classes

The old rewrite changed the tree, and [with it the meaning](bugs/mixed-case-pattern-selects-wrongly.md). Now the tree is Prometheus' own, and only the print is ours: Go prints a narrow class that asks for the same flags, and we put the wide one's text in its place.

| `checkout-[^-]+-[^-]+` | compile | match |
|---|---|---|
| Prometheus | 5,700 µs | 400 ns |
| now | 26 µs | 440 ns |
| now, under `(?i)` | 59 µs (Prometheus 7,100) | 370 ns (550) |

That is `BenchmarkWideClass`. It holds with no prefix too, so these classes no longer count against the limit, and 900 choices that all end differently are answered.

We meant to delete the factoring of choices as well. It stays, behind a check that both parsers agree, because plans, pins and blocks store its results, and nodes of 0.6.0 refuse the unfactored text.

**Wrong guess.** We took both of Prometheus' parses to use the flawed fork, and feared that a plain list could then differ from Prometheus. The test of our own long match showed that the second parse is Go's own.
The tests also found that Prometheus matches `①a` by `(?i)[12][a-k]`, since it normalises values once a set has 16. An index' prefixes had hidden that, so under `(?i)` it now has only Prometheus' prefix.

## Long matches

One value can take over ten seconds: 100,000 steps for each of 16,000 bytes. Go's matcher can be given up through a reader, but not resumed, and a selection works in slices. A coroutine would leak with each abandoned selection.
So a match of over a million steps runs Go's program in a loop of our own, of 60 lines. Every random test compares it with Prometheus.

## Cost

A query's leaves are checked for programs that are missing, with a few atomic loads for each regular expression. A write of a tenant with patterns in its drop rules counts steps. We measured neither.
A gateway compiles a costly query's expressions although it may run none of them. That also paces what its nodes get.

With 24 costly queries of one tenant at once, of eight kinds in turn, another tenant's slowest write and query took 0.01 to 0.7 s. From 3 s after their clients left, no member took over 0.2 s of CPU in 3 s.
