# Edits change nothing behind a redirect

**Found by** the model that tested the manual. The commands reported success.

**Cause.** That of [the lost alerts](redirect-loses-alerts.md).

**Fix.** The same, for every command's client.

**Tests.** `TestEditsAndAlertsFollowARedirect`.
