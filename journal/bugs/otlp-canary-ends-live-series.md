# A canary ends a running process's series

**Found by** the model that tested senders.

**How it showed.** A sum of 101 read 1 for 50 s.

**Cause.** Any silence since a new scope version began is taken for the old one's end.

**Open.** No fix has been tried. The store can neither replace a sample nor tell its own markers from a sender's. Guessed ends need a place of their own, which reads, moves and backups all know.

**Test.** `TestKnownACanaryEndsARunningProcessesSeries`.
