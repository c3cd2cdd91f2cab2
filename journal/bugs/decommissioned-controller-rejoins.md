# A decommissioned controller took a fourth seat

**Found by** the model that tested the control plane.

**How it showed.** A replaced machine booted once more and became a voter, so two of the three real controllers were no majority. One that was decommissioned while it ran did not exit.

**Cause.** The leader seated any caller of its cluster, and nothing recorded that a controller had been let go.

**Fix.** The command lists the controller in the map's `Departed` before it takes the seat. The leader tells a caller that is listed, has a log and has no seat, and that process exits. A controller that hears from no leader greets
all that it knows, so a running one finds out too. With an empty folder it may join again.

**Test.** `TestADecommissionedControllerStaysOutUntilItIsEmptied` and `TestAControllerThatIsDecommissionedWhileItRunsStops`.

**Attempts and guesses.** Refusing every caller with a log and no seat needs no record. But a leader whose own log is old would then end a controller that had joined since.

**Cost.** Decommissioning a controller waits until the map can be written. One that 0.2.0 decommissioned is not on record.
