# Alerts are lost behind a redirect

**Found by** the model that tested use in the field. All counted as delivered.

**Cause.** Go's client turns a POST into a GET after 301 or 302.

**Fix.** Clients repeat the method and the body, and fail if they are sent to another kind of page.

**Tests.** `TestEditsAndAlertsFollowARedirect`, `TestARedirectedRequestStaysWhatItWas`.
