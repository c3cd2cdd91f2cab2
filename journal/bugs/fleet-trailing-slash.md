# `scripts/fleet` lost its members if the folder was spelled otherwise

**Found by** the model that tested the operator's tools.

**How it showed.** `restart` with a trailing slash restarted nothing, exited with 0, and overwrote the recorded process ids.

**Cause.** The script recognised a member by the text of its `--data`.

**Fix.** It recognises the recorded process by its role, number and port. Making the path canonical was rejected, since members that an older script started would then go unrecognised.

**Test.** `TestTheFleetScriptStartsRestartsAndStopsMembers`. The fix costs nothing.
