# Relabelling a recording rule after an outage stalls its alerts

**Found by** the model that tested rules. A group's label was changed 4 s after an outage of 32 s. The old alert was resolved, and the new one fired about 49 s later, though the condition held throughout.

**Cause.** A sample counted as a rule's only if it had the rule's present labels. So the series from before the edit was taken for a sender's, and its readers waited for a backlog.

**Fix.** In that wait, the samples of a recorded metric are told apart by their times alone.

**Cost.** A sender's series of that metric is not waited for if its sample falls on the very millisecond of an evaluation, whatever its labels.

**Test.** `TestAnAlertDoesNotWaitForWhatARuleRecordedBeforeItWasRelabelled`. An edit that also moves the group's times, such as a new name, was not tested. By the code, its readers still wait.
