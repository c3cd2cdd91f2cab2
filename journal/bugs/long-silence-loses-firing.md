# A firing behind a gateway that is silent for over a minute is never sent

**Found by** the model that tested [the fix for a shorter silence](silent-gateway-loses-firing.md). 0.4.0 has it too.

**To repeat it.** Run three gateways and an Alertmanager, with `errors > 0` as an alert with `for: 10s` and an interval of 1 s. A sender writes `errors` each second to one gateway, and repeats what fails.
Stop that gateway with SIGSTOP for 70 s. Let `errors` be 1 from the 8th to the 20th second of those.

**How it shows.** Every sample is stored in the end, but Alertmanager heard 0 of 12 firings. It heard all 12 if the pause took 25 s, or if the paused gateway had no sender.

**Cause.** The doubt about a silent gateway's senders ends after `maxSilence`, a minute. The replay then passes those times without their samples, and the gateway's return begins no other.

**Fix.** A replay that gives series up leaves a bookmark in the rule's state, with their number. When that falls, the rule replays from the bookmark, and waits for the backlog as after an outage. It evaluates its recording rules itself, since they have stored a dip.
With a pause of 80 s and half of the alerts chained, a real Alertmanager heard 6 of 6 firings, and 0 of 6 from the earlier build.

| not chosen | why |
|---|---|
| a replay that waits for as long as the gateway is silent | One sender that died with the gateway would hold back, for hours, the firing of another that moved on after 30 s. |
| replaying when the gateway returns | The sender may be given another gateway instead. |

**Cost.** Each alerting rule counts its selectors' series once when a silence has lasted a minute. If some have stopped, it counts about 80 times more in 2 hours.
A firing that the live evaluation sees late, in a slow backlog, is sent twice. Taking the two for one could drop a true earlier firing.

**Tests.** internal/rules/ruler/bookmark_test.go.
