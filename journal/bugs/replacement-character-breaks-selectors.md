# Selectors with U+FFFD were refused, or confirmed and ignored

**Found by** a model that tested the reports and one that tested the connectors.

**How it showed.** A drop rule or a block with `\ufffd` was listed and did nothing. Remote read and an import's check refused it. A block of `sum by ("nan")` did nothing either. By reading, a rule with either failed each evaluation.

**Cause.** Selectors were printed and parsed again. Go prints U+FFFD as it is, and PromQL's lexer takes that for a broken character. Prometheus prints the labels `nan`, `inf` and `without` with no quotes.

**Fix.** Remote read takes matchers as values. What is stored or sent as text goes through `pattern.Print` or `pattern.Escape`, as do the texts that 0.6.0 stored. A lenient lexer would have been one place, but clients must get Prometheus' errors.

**Test.** `TestRemoteReadTakesAnyMatcherThatAQueryDoes`, `TestTextsThatWereStoredWithTheReplacementCharacterHold`, `TestARulesQueryParsesAgain` and `TestAQueryIsBlockedInEachSpellingAndNoOtherIs`.
