# An edit of a label makes an alert flap

**Found by** the model that tested rules. It was resolved every 30 s.

**Cause.** Resolutions were compared with firing alerts before the external labels were added.

**Fix.** They are compared as Alertmanager sees them.

**Tests.** `TestALabelThatEqualsAnExternalOneCanComeAndGo`.
