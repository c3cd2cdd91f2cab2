package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// timeout is how long the cluster may take over anything before it counts as stuck.
const timeout = 3 * time.Minute

// status is the part of /api/v1/cluster that says whether the cluster is whole.
type status struct {
	Leader  string
	Layout  placement.Layout
	Members []client.Member
	Shards  []shard

	Widened, Widening []metricMove
}

// holdsLedger reports whether a node has a copy of any of the ledger's series.
func (st status) holdsLedger(id string) bool {
	for i := range metrics * writers * seriesPerWriter {
		lset := labels.FromStrings(ledgerLabels(i%metrics, i/metrics%writers, i/metrics/writers)...)
		shards := st.gridOf(ledgerMetric(i % metrics)).Shards // Each has some of the series.
		if len(shards) == 0 {
			shards = []int{st.Layout.ShardOf(lset)}
		}
		if slices.ContainsFunc(shards, func(s int) bool { return slices.Contains(st.Shards[s].InSync, id) }) {
			return true
		}
	}
	return false
}

type shard struct {
	ID, Epoch                 int
	Primary                   string
	Dropped                   any      // a name or a list
	InSync                    []string `json:"in_sync"`
	Replicas, Readers, Target []string
}

// allInSync reports whether the nodes in sync are exactly the replicas and the readers. The third replica may be a reader too.
func (s shard) allInSync() bool {
	holders := slices.Concat(s.Replicas, s.Readers)
	slices.Sort(holders)
	return slices.Equal(slices.Compact(holders), slices.Sorted(slices.Values(s.InSync)))
}

// owed counts the views that a shard still needs to reach its placement, which the controller changes first.
func (s shard) owed(large bool) (views int) {
	if len(s.Replicas) > 0 && s.Primary != cluster.Preference(s.Replicas, large)[0] {
		views++
	}
	if s.Dropped != nil {
		views++ // that forgets it
	}
	for _, id := range s.InSync {
		if !slices.Contains(s.Replicas, id) && !slices.Contains(s.Readers, id) {
			views += 2 // to drop it, and to forget it
		}
	}
	return views
}

// failovers describes the shards that began more epochs than they were owed at the first look, although no look found
// them moving or in another place. A move for balance starts epochs too.
func failovers(looks ...status) (found []string) {
	layout := cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	for _, m := range looks[0].Members {
		layout.Members[cluster.ID(m.ID)] = cluster.Member{Role: cluster.Role(m.Role)}
	}
	large := layout.Large()
	for i, a := range looks[0].Shards {
		moved := func(st status) bool {
			return i < len(st.Shards) && (len(st.Shards[i].Target) > 0 || !slices.Equal(st.Shards[i].Replicas, a.Replicas) || !slices.Equal(st.Shards[i].Readers, a.Readers))
		}
		if last := looks[len(looks)-1]; i < len(last.Shards) && !slices.ContainsFunc(looks, moved) {
			if b := last.Shards[i]; b.Epoch < a.Epoch || b.Epoch > a.Epoch+a.owed(large) {
				found = append(found, fmt.Sprintf("%+v became %+v", a, b))
			}
		}
	}
	return found
}

// trail looks at the cluster until ctx ends, to see the moves that end where they began.
func (f *fleet) trail(ctx context.Context) (looks []status) {
	for client.SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
		if st, err := f.status(ctx); err == nil && st.Leader != "" {
			looks = append(looks, st)
		}
	}
	return looks
}

// suspicions sums the views that the nodes have proposed for a failure. Unlike epochs, it covers shards that are moving.
func (f *fleet) suspicions(ctx context.Context) (sum float64, err error) {
	for _, m := range f.all(node) {
		n, err := m.metric(ctx, "tidemark_replication_failovers_total")
		if err != nil {
			return 0, err
		}
		sum += n
	}
	return sum, nil
}

func (f *fleet) status(ctx context.Context) (st status, err error) {
	body, err := f.all(gateway)[0].client.Get(ctx, "/api/v1/cluster")
	if err == nil {
		err = json.Unmarshal(body, &st)
	}
	return st, err
}

// await returns once a condition holds, or with the last reason why it does not.
func await(ctx context.Context, condition func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := condition(ctx)
		if err == nil || time.Now().After(deadline) || !client.SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			return err
		}
	}
}

// ready holds when every member says that it serves.
func (f *fleet) ready(ctx context.Context) error {
	for _, m := range f.all() {
		if _, err := m.client.Get(ctx, "/-/ready"); err != nil {
			return fmt.Errorf("%s is not ready: %w", m.id, err)
		}
	}
	return nil
}

// whole holds when all are ready, nothing is moving, each node holds shards, and each shard is in sync in every zone.
func (f *fleet) whole(ctx context.Context) error {
	st, err := f.status(ctx)
	if err != nil {
		return err
	}
	if st.Leader == "" || len(st.Shards) == 0 {
		return errors.New("no controller leads a cluster")
	}
	zoneOf, holds := map[string]string{}, map[string]bool{}
	for _, m := range f.all(node) {
		zoneOf[m.id] = m.zone
	}
	for _, s := range st.Shards {
		seen := map[string]bool{}
		for _, id := range s.InSync {
			if zone, ok := zoneOf[id]; ok && slices.Contains(s.Replicas, id) {
				seen[zone], holds[id] = true, true
			}
		}
		if len(seen) != zones || !s.allInSync() || len(s.Replicas) != zones || len(s.Target) > 0 {
			return fmt.Errorf("shard %d is in sync on %v, placed on %v, read on %v and moving to %v", s.ID, s.InSync, s.Replicas, s.Readers, s.Target)
		}
	}
	for _, m := range f.all() {
		up := slices.ContainsFunc(st.Members, func(o client.Member) bool { return o.ID == m.id && o.State == "up" && o.PID == m.pid() })
		if !up || (m.role == node && !holds[m.id]) {
			return fmt.Errorf("%s is not up, or holds no shard", m.id)
		}
	}
	return f.ready(ctx)
}

// decommission asks until the cluster agrees to take a member out.
func (f *fleet) decommission(ctx context.Context, m *member) error {
	return await(ctx, func(ctx context.Context) error {
		_, err := f.all(gateway)[0].client.Do(ctx, http.MethodPost, "/api/v1/admin/decommission?id="+m.id)
		return err
	})
}
