# The replica that had lost a target took `up` back

**Found by** the model that tested the clients.

**How it showed.** With scrapes of 4 s, `up` was 0 on some targets although one replica reached them all.

**Cause.** A failed scrape ends at once, so its sample is ahead of the healthy replica's by the length of a scrape, and being ahead took the series over.

**Fix.** A failure never overtakes a writer whose last scrape succeeded. It is held until the writer passes it or has been silent for as long as the slowest scrape takes.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("the standby's failures come sooner", "nobody can write while the standby is failing"), and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** A longer lead for failures, as the report proposed, would still let a backlog of them overtake.

**Cost.** If the writer stops just as a target goes down, `up` of 0 is stored up to an interval later than a success would be.
