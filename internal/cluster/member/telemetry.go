package member

import (
	"context"
	"math/rand/v2"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
)

// telemetryTimeout is how long the planner may take over a report before it is sent again.
const telemetryTimeout = 10 * time.Second

// keepReporting sends the planner a report each second, or less often from a node of a large fleet, and an answer to each question
// at once. One report is under way at a time, so a busy planner slows the reports down, and loses none. Heartbeats never wait for any of this.
func (a *Agent) keepReporting() {
	var (
		header   controlapi.Telemetry
		reply    controlapi.TelemetryReply
		question []byte
		source   *Hooks
	)
	for a.await(a.ctx, func() bool { return a.leader != nil && a.hooks.Load().Telemetry != nil }) == nil {
		hooks := a.hooks.Load()
		if hooks.Telemetry == nil {
			continue
		}
		header.Number++
		header.Full = reply.WantFull || hooks != source
		source = hooks
		answered := len(question) > 0
		reply, question = a.deliver(header, hooks.Telemetry(header.Full, question))
		if len(question) > 0 && !answered {
			continue
		}
		wait := pulse.Until(controlapi.BeatInterval)
		if a.cfg.Self.Role == cluster.Node && !reply.WantFull && len(question) == 0 {
			wait += a.Map().TelemetryEvery() - controlapi.BeatInterval
		}
		// Members find a new leader all at once, but each has its own phase, so they do not stay in step.
		if !pulse.Sleep(a.ctx, wait) {
			return
		}
	}
}

// deliver repeats a report until a leader has it, or the agent stops.
func (a *Agent) deliver(header controlapi.Telemetry, report []byte) (reply controlapi.TelemetryReply, question []byte) {
	for {
		header.From = a.from()
		ctx, cancel := context.WithTimeout(a.ctx, telemetryTimeout)
		reply, question, err := call[controlapi.TelemetryReply](ctx, a, controlapi.TelemetryMethod, header, report)
		cancel()
		if err == nil || !pulse.Sleep(a.ctx, rand.N(controlapi.BeatInterval)) {
			return reply, question
		}
	}
}
