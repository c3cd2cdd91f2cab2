# `delete` took a date for seconds, and the year 1 for no end

**Found by** the model that tested suspects from the journal.

**How it showed.** `--start 20270105` and `--end 0001-01-01T00:00:00Z` each deleted all 240 samples of a series, with exit code 0.

**Cause.** Any number passed for Unix seconds, and Go's zero time stood for a flag that was not given.

**Fix.** A time remembers whether it was given. `delete`, `restore` and `import` refuse a text with two readings: a number below 1e9 other than 0, a number that spells a date and hour
and as seconds lies over a year ahead, and a local time that the clocks skip or repeat. `query --time` changes nothing, so it still takes any number.

**Cost.** A time before September 2001 must be given in RFC 3339.

**Tests.** `TestADeletionHasTheBoundsThatWereGiven`, `TestOnlyATimeWithTwoReadingsIsAmbiguous`.
