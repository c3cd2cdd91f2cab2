package legacy

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
	"harborline.example/tidemark/internal/store/segment"
)

// This file replays the OTLP samples in the logs of releases up to 0.3.0. Those of today have claims (package claims).

// lookback is how many milliseconds after its last sample a query finds a series.
const lookback = 5 * 60_000

// Has makes a pairTarget a rule.Stream.
func (to *pairTarget) Has(s rule.Sample) bool { return to.sh.HasLocal(to.ref.Slot(), s.T, s.V, s.H) }

// claim offers the sample of an exclusive sender.
func (to *pairTarget) claim(from batch.Sender, s rule.Sample) (cause batch.Cause) {
	if p := to.pairOf(); p.Released() {
		cause = p.Offer(from, s, to)
	} else {
		p.Conclude(to)
		cause = p.Claim(from, s, to)
	}
	if cause == batch.Taken || cause == batch.Beside || cause == batch.Unsure {
		to.sh.KeepLive(to.ref.Slot()) // It stays its writer's for as long as anyone asks for it.
	}
	return cause
}

// end carries out a sample with the role batch.Ends.
func (to *pairTarget) end(from batch.Sender, s rule.Sample) {
	var key segment.Key
	key.Hi, key.Lo = batch.SoughtKey(from, s.V)
	slot, live := to.sh.Find(key)
	if !live || s.T < max(to.sh.Floor(), rule.None/2) || s.T > -rule.None/2 {
		return
	}
	if p := to.state.pairs.of(slot); from.Leads && (p == nil || !p.Released()) {
		return
	}
	to.ref = to.sh.Ref(slot)
	if seen := to.read(s.T-lookback, s.T); len(seen) > 0 {
		if last := seen[len(seen)-1]; last.T < s.T && !value.IsStaleNaN(last.V) {
			to.Put(rule.Sample{T: s.T, V: math.Float64frombits(value.StaleNaN)})
		}
	}
}
