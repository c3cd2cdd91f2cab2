# A pending alert fires on a held sender's last sample

**Found by** the model that tested rules. A Prometheus' gateway was killed for 45 s. A gauge with a pending alert fell to 0 after 5 s. Tidemark paged at 34 s, and Prometheus never.

**Cause.** `CheckAlert` only marks a silence's times as provisional. The lookback repeats the last sample, so `for` runs out. The replay adds missed firings, and cannot take one back.

**Fix.** Missing samples may keep an alert, but they fire none. While a replay is behind, an alert whose `for` has run out stays pending if its own series lack samples, or if a second query of the times since then shows a lull. The replay restarts `for` at a lull, and sends a firing that ended while it was held back. Nothing new is stored.

**On real processes.** One run of each program, with a sender's only gateway killed for 40 s and `for: 30s`. Before, there were two false pages, of which one was [across a lull](restart-bridges-pending-alert.md). After, there were none. That sender's two true pages came at 42 s instead of 22 s, and another sender's still came at 22 s.

**Not built.**

| option | |
|---|---|
| Fire only what the replay has fired | A replay stands still in an outage, so alerts on series that nothing holds up would wait too. |
| Mark an alert at each doubtful evaluation | It needs a probe at every evaluation, and a new stored field. |
| Hold back for the silence's whole shadow | Nothing would send a brief firing beside a gateway that never returns. |

**Cost.** A true page on a held or ended series is late, until its samples come or are given up. That is at most 5 minutes after the fault began, or one `for` after a gap in which the alert was absent. A replay with pending alerts runs each query twice.

**What is left.** A gateway that is silent for over a minute is given up, and the alert then fires on the last sample. Its sender [looks like one that has ended](../rules-and-late-senders.md#what-no-wait-can-mend), for which Prometheus fires too. A second query that failed let the alert fire, which was [mended later](failed-look-back-pages-falsely.md).

**Tests.** `TestAPendingAlertGoesByTheSamplesThatASilentGatewayHeldUp`, `TestASilentGatewayDelaysNoAlertOfAnotherSender`, `TestAPendingAlertFiresOnceItsSenderIsGivenUp`, and `TestKnownAPendingAlertFiresOnTheLastSampleBeforeALongSilence`.
