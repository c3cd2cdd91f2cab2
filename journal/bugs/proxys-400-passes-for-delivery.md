# A proxy's 400 passes for a delivery

**Found by** reading Alertmanager's API. It answers 400 if some alerts of a request are invalid, and takes the others. So any 400 counted as delivered.
A proxy that answers 400, as nginx does for plain HTTP on a TLS port, then swallowed each alert for 30 s at a time. Its gateway still counted as reaching that Alertmanager, and kept its groups.

**A first fix failed.** It treated every 400 as a refusal, halved the request, and set single alerts aside. With 1,000 invalid alerts and 150 ms a request, another rule's page was not sent twice in 50 s, since each look at the alerts ended at the first refusal.

**Fix.** Only Alertmanager's own reply counts: `application/json`, with one JSON string as its body. That was checked against Debian's Alertmanager. Any other 400 is a failure like a 403.

**Tests.** `TestAnAlertIsSentAsSoonAsAProxyStopsRefusingIt`, `TestEachAlertmanagerIsServedByItself`.
