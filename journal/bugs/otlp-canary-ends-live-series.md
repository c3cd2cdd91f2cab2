# A canary ends a running process's series

**Found by** the model that tested senders.

**How it showed.** A sum of 101 read 1 for 50 s.

**Cause.** Any silence since a new scope version began is taken for the old one's end.

**Fix.** A guessed marker goes to a stream of its own, `~ended`, so it cannot take a point's place. A later point whose process ran at the marker's time adds
that time to `~refuted`, which hides the marker. Moves, backups and caches already know streams. The marker now has the new point's own time, which also closes a hole of a second.

**What lost, on paper.** Replacing a stored sample would touch every file format. Hiding a marker whenever a sample follows within five minutes needs no second stream, but would count both versions before a rollback.

**Cost.** An OTLP claim has one more number. A series with a guess is read and written like a pair's from then on. Neither was measured. It needs feature level 2.

**What remains.** Until the old process's next export, a canary and a replacement have sent the same bytes, so an answer about the present lacks that process.

**Tests.** `TestARunningProcessRefutesTheEndThatACanaryCaused`, `TestARollbackRefutesNoEnd`, `TestGuessesAndLoneSamplesShowWhatTheFunctionChooses`.
