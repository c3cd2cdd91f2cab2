# A library's old version counted beside the new one if its exports came later

**Found by** the model that tested the changes to OTLP.

**How it showed.** One process counted twice for 40 s, for good.

**Cause.** The end got the time of the export that asked for it. And a late export asked only for the other version's end.

**Fix.** The end gets the time of the new process's first stored sample. If the other version's process began after an export, and the export's series has been silent since, that series ends there.

**What is left.** Both versions must be on one shard, and the late export's gateway must ask: the series is new to it, or it has seen the sender with two versions. Otherwise the end comes with the new version's next export.

**Test.** `TestAnUpgradeCountsOnceIfAllOldExportsComeLate`.
