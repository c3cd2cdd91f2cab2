# Saved steps lack a backlog's series

**Found by** the models that tested plans and the sequels of earlier bugs. After a restart, a summary gave 10 series for 32,510, with no warning.

**Cause.** A save checked that its part had all the news, and then absorbed that news. Absorbing can overrun the budget and drop the rest. The saving still named the newest log position, so the next start trusted it.

**Fix.** The check comes after absorbing. We read the other six callers of `absorbLocked`: each checks afterwards, or leaves that to the read. The summaries' `revision` is 3, so steps that 0.6.0 saved are computed again. That costs each node one warm-up at the upgrade.

**Test.** `TestAPartThatDropsNewsDuringItsSaveIsNotRestored`. Without the fix it finds that the blind part's steps were restored. Three forms of it that compared only answers passed with the bug in place, and we did not trace why. The testers' two scripts compare answers.
