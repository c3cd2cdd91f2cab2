# A takeover of slow targets was later than promised

**Found by** the model that tested the clients.

**How it showed.** With scrapes of 8 s, the newest sample was 46 s old after the writer was killed, against a promise of 40.

**Cause.** The standby had to be an interval and 5 s ahead, which takes a further scrape and its length, and then waited 6 s as a backlog does.

**Fix.** The [primary's release](pair-last-samples-held.md) stores the standby's samples once the writer has been silent for an interval and 8 s. A sample whose request waits is held too, so a release ends that wait.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("the writer of a slow target stops").

**Attempts and guesses.** The report proposed a longer bound in the manual.

**Cost.** That of the release.
