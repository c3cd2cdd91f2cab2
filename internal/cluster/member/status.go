package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// ClusterStatus is the JSON of GET /api/v1/cluster.
type ClusterStatus = controlapi.ClusterStatus

const (
	statusTimeout = 2 * time.Second
	// rollKeeps is how long a member's answer, or its silence, serves further callers.
	rollKeeps = time.Second
)

// roll is what this process has learned of the others for the status. However many callers there are, a member is asked
// one question at a time, with rollKeeps between two.
type roll struct {
	mu        sync.Mutex
	questions map[cluster.ID]*question
	versions  map[cluster.ID]uint64 // the highest shown
	newestMap uint64                // that has been shown
}

// question is one call to one member. The other fields may be read once done is closed.
type question struct {
	done     chan struct{}
	ended    time.Time
	answered bool
	applied  *uint64
	troubles []string
}

func (q *question) expired() bool {
	select {
	case <-q.done:
		return time.Since(q.ended) > rollKeeps
	default:
		return false
	}
}

// Cluster describes the fleet as the leader sees it, or if no leader answers, as the members of the last map say they are.
// No member's plan version is lower than in an earlier result.
func (a *Agent) Cluster(ctx context.Context) ClusterStatus {
	st, m := a.outline(ctx)
	// A leader hears of an applied version only with the next heartbeat. So a member that it has behind may have got
	// further, and may have said so to an earlier process of this gateway.
	for i, mb := range st.Members {
		if mb.Role != cluster.Controller && mb.PlanVersion < st.PlanVersion {
			st.Members[i].VersionUnknown = true
		}
	}
	for i, q := range a.callRoll(st) {
		<-q.done // within probeTimeout
		mb := &st.Members[i]
		if q.applied != nil {
			mb.SetPlanVersion(max(mb.PlanVersion, *q.applied))
		}
		if st.Leader == "" {
			mb.Troubles = q.troubles
		}
		switch {
		case st.Leader != "":
		case !q.answered:
			mb.State = cluster.Down
		case slices.Contains(m.Leaving, mb.ID):
			mb.State = cluster.Leaving
		default:
			mb.State = cluster.Up
		}
	}
	a.roll.remember(st.MapVersion, st.Members)
	return st
}

// outline returns the leader's status, or else one of the last map, with that map.
func (a *Agent) outline(ctx context.Context) (ClusterStatus, *cluster.Map) {
	if a.Connected() {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if st, _, err := call[ClusterStatus](ctx, a, controlapi.StatusMethod, a.from(), nil); err == nil {
			return st, nil
		}
	}
	m := a.state().Map
	st := controlapi.StatusOf(m, nil)
	st.Note, st.PlanVersion = "no controller leads; this is the last known map, with what its members say of themselves", a.appliedVersion()
	return st, m
}

// callRoll returns the questions to the members that st leaves in doubt, by their index.
func (a *Agent) callRoll(st ClusterStatus) map[int]*question {
	msg, asked := controlapi.Encode(a.from(), nil), map[int]*question{}
	a.roll.mu.Lock()
	defer a.roll.mu.Unlock()
	if a.roll.questions == nil {
		a.roll.questions = map[cluster.ID]*question{}
	}
	maps.DeleteFunc(a.roll.questions, func(_ cluster.ID, q *question) bool { return q.expired() })
	for i, mb := range st.Members {
		if st.Leader != "" && (!mb.VersionUnknown || mb.State == cluster.Down || mb.Role == cluster.Controller) {
			continue
		}
		if a.roll.questions[mb.ID] == nil {
			a.roll.questions[mb.ID] = a.question(mb.Member, msg)
		}
		asked[i] = a.roll.questions[mb.ID]
	}
	return asked
}

// question starts a call that outlives its first caller, since others may be waiting for it.
func (a *Agent) question(mb cluster.Member, msg []byte) *question {
	q := &question{done: make(chan struct{})}
	go func() {
		defer close(q.done)
		ctx, cancel := context.WithTimeout(a.ctx, probeTimeout)
		defer cancel()
		there, _, err := controlapi.Call[controlapi.Presence](ctx, a.cfg.Pool, mb.Address, controlapi.RollMethod, msg)
		q.ended = time.Now()
		if err == nil && there.ID == mb.ID {
			q.answered = true
			q.applied = there.Applied
			q.troubles = there.Troubles
		}
	}()
	return q
}

// remember raises each member's version to the highest shown so far, since its sources differ in age.
func (r *roll) remember(mapVersion uint64, members []controlapi.MemberStatus) {
	r.mu.Lock()
	defer r.mu.Unlock()
	shown := make(map[cluster.ID]uint64, len(members))
	if mapVersion < r.newestMap { // a member that an older map lacks has not left
		maps.Copy(shown, r.versions)
	}
	for i := range members {
		mb := &members[i]
		if last, ok := r.versions[mb.ID]; ok {
			mb.Remembered = mb.VersionUnknown
			mb.SetPlanVersion(max(mb.PlanVersion, last))
		}
		if !mb.VersionUnknown {
			shown[mb.ID] = mb.PlanVersion
		}
	}
	r.versions = shown
	r.newestMap = max(r.newestMap, mapVersion)
}

func (a *Agent) serveRoll(_ context.Context, from controlapi.From, _ []byte) (controlapi.Presence, []byte, error) {
	there := controlapi.Presence{ID: a.cfg.Self.ID, Troubles: a.troubles()}
	if p := a.Plan(); p != nil {
		there.Applied, there.Saved = new(p.Version), a.state().Plan().Version
	}
	return there, nil, a.checkCaller(from, a.state())
}
