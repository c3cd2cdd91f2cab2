// Package feed carries the map and the plan from one holder to the next as deltas. The same Update is an entry in the
// controllers' log, the body of a push, a reply from a peer and a record on a member's disk, and each is encoded once,
// where it is made. The package has no I/O.
package feed

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/snappy"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

// A State keeps this much of the map's history. A member that is further behind gets a whole map.
const (
	maxDeltas     = 512
	maxDeltaBytes = 256 << 10
)

// Stamp says what a holder has.
type Stamp struct {
	Cluster  string           `json:"cluster,omitempty"`
	Map      cluster.MapStamp `json:"map"`
	Ballot   cluster.Ballot   `json:"reign,omitempty"`
	Plan     uint64           `json:"plan"`
	PlanHash []byte           `json:"plan_hash,omitempty"`
}

// Equal reports whether two stamps name the same map and plan.
func (s Stamp) Equal(o Stamp) bool {
	return s.Map == o.Map && s.Plan == o.Plan && bytes.Equal(s.PlanHash, o.PlanHash)
}

// State is a map and a plan with their recent history. It is immutable.
type State struct {
	Map   *cluster.Map // nil until there is one
	Plans adopt.Chain

	deltas []delta // the last one made Map
	whole  func() []byte
}

type delta struct {
	parent cluster.MapStamp
	raw    []byte
}

// Empty returns the state of a process that knows nothing.
func Empty() *State { return &State{Plans: adopt.NewChain(plan.Empty())} }

// Plan returns the newest plan.
func (s *State) Plan() *plan.Plan { return s.Plans.Head }

// Stamp identifies s.
func (s *State) Stamp() Stamp {
	hash := s.Plan().Hash()
	stamp := Stamp{Map: s.Map.Stamp(), Plan: s.Plan().Version, PlanHash: hash[:]}
	if s.Map != nil {
		stamp.Cluster = s.Map.Cluster
		stamp.Ballot = s.Map.Ballot
	}
	return stamp
}

// Since returns what the holder of a stamp lacks. The result shares memory with s.
func (s *State) Since(have Stamp) Update {
	u := Update{Plan: s.Plans.Since(have.Plan)}
	if s.Map == nil || have.Map.Version >= s.Map.Version {
		return u
	}
	from := slices.IndexFunc(s.deltas, func(d delta) bool { return d.parent == have.Map })
	if from < 0 {
		u.Maps = [][]byte{s.whole()}
		return u
	}
	for _, d := range s.deltas[from:] {
		u.Maps = append(u.Maps, d.raw)
	}
	return u
}

// Whole returns s as an update to Empty, with no history.
func (s *State) Whole() Update {
	u := Update{Plan: adopt.Update{Whole: s.Plan().Encode()}}
	if s.Map != nil {
		u.Maps = [][]byte{s.whole()}
	}
	return u
}

// WithMaps returns the state after some map deltas. It passes over versions that it already has.
func (s *State) WithMaps(encoded [][]byte) (*State, error) {
	var fresh []cluster.MapDelta
	history := slices.Clip(s.deltas)
	for _, raw := range encoded {
		// A member that has lost the leader asks many nodes at once, and each sends the same deltas.
		if slices.ContainsFunc(s.deltas, func(d delta) bool { return bytes.Equal(d.raw, raw) }) {
			continue
		}
		d, err := decodeMap(raw)
		if err != nil {
			return nil, err
		}
		switch {
		case d.Head.Version <= s.Map.Stamp().Version:
			continue
		case d.Parent == cluster.MapStamp{}:
			history = nil
		default:
			history = append(history, delta{d.Parent, slices.Clone(raw)})
		}
		fresh = append(fresh, d)
	}
	if len(fresh) == 0 {
		return s, nil
	}
	m, err := s.Map.Apply(fresh...)
	if err != nil {
		return nil, err
	}
	return &State{
		Map: m, Plans: s.Plans,
		deltas: adopt.Newest(history, maxDeltas, maxDeltaBytes, func(d delta) int { return len(d.raw) }),
		whole:  sync.OnceValue(func() []byte { return EncodeMap(cluster.Diff(nil, m)) }),
	}, nil
}

// WithPlan returns the state after a plan update.
func (s *State) WithPlan(u adopt.Update) (*State, error) {
	plans, err := s.Plans.Apply(u)
	if err != nil {
		return nil, err
	}
	if plans.Head == s.Plan() {
		return s, nil
	}
	next := *s
	next.Plans = plans
	return &next, nil
}

// WithOtherPlan returns the state with a whole plan in the place of its own, whatever their histories.
func (s *State) WithOtherPlan(u adopt.Update) (*State, error) {
	blank := *s
	blank.Plans = Empty().Plans
	return blank.WithPlan(u)
}

// Apply returns the state after all of an encoded update.
func (s *State) Apply(encoded []byte) (*State, error) {
	u, err := DecodeUpdate(encoded)
	if err != nil {
		return nil, err
	}
	if s, err = s.WithMaps(u.Maps); err != nil {
		return nil, err
	}
	return s.WithPlan(u.Plan)
}

// EncodeMap returns a delta as compressed JSON.
func EncodeMap(d cluster.MapDelta) []byte {
	return snappy.Encode(nil, cluster.JSON.Encode(&d))
}

func decodeMap(raw []byte) (cluster.MapDelta, error) {
	const maxRatio = 22 // Snappy's longest copy is 64 bytes and takes 3
	var d cluster.MapDelta
	if n, err := snappy.DecodedLen(raw); err != nil || n > maxRatio*len(raw) {
		return d, fmt.Errorf("decoding a map delta: %w", snappy.ErrCorrupt)
	}
	text, err := snappy.Decode(nil, raw)
	if err == nil {
		err = cluster.JSON.Decode(text, &d)
	}
	if err == nil {
		err = d.Head.Reached.Check()
	}
	if err != nil {
		return d, fmt.Errorf("decoding a map delta: %w", err)
	}
	return d, nil
}
