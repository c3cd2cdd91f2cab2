package export

import (
	"context"
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

// A metric that is widened during a backup may move from a part that has not been read to one that has. So a Description tells each
// widened metric's generation. The client asks for another Description at its end, and reads by name each metric whose generation
// has risen. All other metrics lay on the same shards throughout.

// stampMark divides a cluster's id from the stamp of its grids, in Description.Cluster.
const stampMark = "+"

// ID returns the cluster's id alone.
func (d Description) ID() string {
	id, _, _ := strings.Cut(d.Cluster, stampMark)
	return id
}

// stampedID is the bare id while no metric is widened. Clients of all releases send it back with each page.
func stampedID(m *cluster.Map) string {
	stamp := m.Directory().StampOf(nil)
	if stamp == 0 {
		return m.Cluster
	}
	return fmt.Sprintf("%s%s%x", m.Cluster, stampMark, stamp)
}

func generationsOf(m *cluster.Map, scope tenant.Scope) map[string]uint64 {
	generations := map[string]uint64{}
	for _, g := range m.Grids {
		if scope.Has(tenant.OfMetric(g.Metric)) {
			generations[scope.OfBackup().ShowMetric(g.Metric)] = g.Version.Generation
		}
	}
	return generations
}

// currentMap returns a map with every grid that any shard had switched to when it was called. It asks all shards for nothing.
func (s *Server) currentMap(ctx context.Context) (*cluster.Map, error) {
	nothing := []*labels.Matcher{{Type: labels.MatchEqual, Name: "__tidemark_nothing__", Value: "1"}}
	req := shardapi.LookupRequest{Kind: shardapi.LookupSeries, Matchers: [][]*labels.Matcher{nothing}}
	if _, err := s.cfg.Reader.Lookup(ctx, req, unlimited); err != nil {
		return nil, err
	}
	m, _, err := s.cfg.Reader.Cluster(ctx)
	return m, err
}

var errMovedUnfollowed = fault.Invalid("a metric was widened during the backup; start again in a new folder, or use this release's tidemark backup, which follows that")

// mapForPage returns a map that knows at least the grids that the backup was described with.
func (s *Server) mapForPage(ctx context.Context, described string, follows bool) (*cluster.Map, error) {
	m, _, err := s.cfg.Reader.Cluster(ctx)
	if err != nil || stampedID(m) == described {
		return m, err
	}
	if checked := s.checkedFor.Load(); checked == nil || *checked != described {
		if m, err = s.currentMap(ctx); err != nil {
			return nil, err
		}
		s.checkedFor.Store(&described)
	} else if m, _, err = s.cfg.Reader.Cluster(ctx); err != nil { // The first map may be from before that check.
		return nil, err
	}
	if stampedID(m) != described && !follows {
		return nil, errMovedUnfollowed
	}
	return m, nil
}
