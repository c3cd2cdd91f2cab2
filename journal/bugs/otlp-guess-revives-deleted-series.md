# A guessed end brought a deleted OTLP series back

**Found by** the model that tested the changes to OTLP.

**How it showed.** A library's old version was deleted. After the new version's next export, look-ups and backups had it again, with only a stale marker.

**Cause.** [An earlier fix](otlp-retry-doubles-upgrade.md) stored the end in advance, in case the old version's exports were on their way.

**Fix.** A version's end is stored only where a query would find the series. Late exports [end themselves](otlp-late-old-version-doubles.md).

**Tests.** `TestAGuessBringsNoDeletedVersionBack`, `TestAVersionThatHasLeftAnswersGetsNoGuess`.
