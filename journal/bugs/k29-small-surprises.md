# Four surprises at the command line

**Found by** the model that followed the README as a new user.

| how it showed, and why | fix | test |
|---|---|---|
| `delete` without `--yes` exited with 0, so a script could take a preview for a deletion | It exits with 2 if anything would go, as `retention` does. A script that previews must allow for that | `TestSummariesCachesAndAReturningNodeAgreeOnADeletion` |
| `up` relied on outgoing ports beginning above 32000, and elsewhere a connection could take the port of a member that was down | It keeps a bound socket on each, which Linux never hands out. That is one more descriptor for each port | `TestNoOutgoingConnectionTakesThePortOfAMemberThatIsDown` |
| `up --data` moved into any folder, such as a stopped Prometheus' | A new cluster refuses a folder that holds others' folders. Refusing all that are not empty would stop those who keep tokens or a log there | `TestANewClusterStaysOutOfAnothersFolder` |
| A new controller with a leftover `--retention` undid `tidemark retention`, since any new flag counted as a decision | A flag counts only if no controller in the map has it already | `TestANewControllerWithTheOthersFlagDoesNotUndoACommand` |
