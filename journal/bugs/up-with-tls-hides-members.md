# With TLS, the documented scrape of `tidemark up` lost every node and controller

**Found by** a model that tested the manual.

**How it showed.** Four of five healthy members had `up == 0`, since they answered HTTPS in plain HTTP.

**Cause.** `up` gave the certificate only to gateways.

**Fix.** Every member gets it. A scheme in the discovery's reply would have needed a new field in the map, and would have sent the token in the clear.

**Cost.** Whoever scraped those members by plain HTTP must change to HTTPS.

**Test.** `TestTokensAndTLS`.
