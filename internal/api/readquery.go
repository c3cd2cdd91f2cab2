package api

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// A readQuery is one query of a remote read.
type readQuery struct {
	engine.Lookup
	hidesShard bool // its series come without the batch.OperatorShardLabel that writes have added
}

// replicaLabels returns the cluster's extra ones.
func (s *Server) replicaLabels() batch.ExtraReplicaLabels {
	if s.cfg.Writer == nil {
		return nil
	}
	return s.cfg.Writer.ReplicaLabels()
}

// addSendersOwn is for a Prometheus that reads back what it has written. That adds a matcher for each of its external labels, such as
// prometheus_replica="k8s-0", but writes have removed those that name a replica. So the query also selects the series as they were stored.
func (q *readQuery) addSendersOwn(extra batch.ExtraReplicaLabels) {
	var (
		stored   []*labels.Matcher
		external []labels.Label
	)
	for _, m := range q.Matchers[0] {
		if m.Type == labels.MatchEqual && m.Value != "" && extra.NamesReplica(m.Name) {
			external = append(external, labels.Label{Name: m.Name, Value: m.Value})
			m = labels.MustNewMatcher(labels.MatchEqual, m.Name, "")
		}
		stored = append(stored, m)
	}
	if external == nil {
		return
	}
	namesShard := slices.ContainsFunc(stored, func(m *labels.Matcher) bool { return m.Name == batch.OperatorShardLabel })
	if !namesShard {
		extra.CutReplica(external)
		shard := labels.New(external...).Get(batch.OperatorShardLabel)
		stored = append(stored, labels.MustNewMatcher(labels.MatchEqual, batch.OperatorShardLabel, shard))
		q.hidesShard = shard != ""
	}
	q.Matchers = append(q.Matchers, stored)
}

// stream is body.stream for the query.
func (q *readQuery) stream(ctx context.Context, b *body, form page.Form, send func([]page.Series) error) error {
	return b.stream(ctx, q.Lookup, form, func(series []page.Series) error {
		if q.hidesShard { // Or Prometheus would not merge them with its own.
			for i := range series {
				series[i].Labels = labels.NewBuilder(series[i].Labels).Del(batch.OperatorShardLabel).Labels()
			}
		}
		return send(series)
	})
}
