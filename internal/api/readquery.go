package api

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// operatorLabel is the external label that the Prometheus Operator gives beside the replica's.
const operatorLabel = "prometheus"

// A readQuery is one query of a remote read.
type readQuery struct {
	engine.Lookup
	// These are set for a Prometheus that reads back what it has written.
	replica  string   // the name of its streams
	hidden   []string // labels that those streams have, and that it has not asked for
	external []string // labels that it takes off itself, as far as a request tells
}

// replicaLabels returns the cluster's extra ones.
func (s *Server) replicaLabels() batch.ExtraReplicaLabels {
	if s.cfg.Writer == nil {
		return nil
	}
	return s.cfg.Writer.ReplicaLabels()
}

// addSendersOwn is for a Prometheus that reads back what it has written. That adds a matcher for each of its external labels, such as
// prometheus_replica="k8s-0", but writes have removed those that name a replica. So the query also selects that replica's streams.
// The samples that queries see may be its twin's, which it would count beside its own.
func (q *readQuery) addSendersOwn(extra batch.ExtraReplicaLabels) {
	var (
		asked  = q.Matchers[0]
		stream = batch.ReplicaLabels[0]
		stored []*labels.Matcher
		naming []labels.Label
	)
	for _, m := range asked {
		isValue := m.Type == labels.MatchEqual && m.Value != ""
		namesReplica := isValue && extra.NamesReplica(m.Name)
		// Prometheus puts its external labels last, so one that follows a replica's is one too.
		if namesReplica || (isValue && (m.Name == operatorLabel || (naming != nil && m.Name > naming[0].Name))) {
			q.external = append(q.external, m.Name)
		}
		if !namesReplica {
			stored = append(stored, m)
			continue
		}
		naming = append(naming, labels.Label{Name: m.Name, Value: m.Value})
		if m.Name != stream {
			stored = append(stored, labels.MustNewMatcher(labels.MatchEqual, m.Name, ""))
		}
	}
	if naming == nil {
		return
	}
	if len(naming) == 1 && naming[0].Name == stream { // Streams have that label, also if a write has kept it.
		q.Matchers = nil
	}
	q.replica = extra.CutReplica(naming)
	add := func(name, value string) {
		stored = append(stored, labels.MustNewMatcher(labels.MatchEqual, name, value))
		if !hasMatcher(asked, name) {
			q.hidden = append(q.hidden, name)
		}
	}
	add(stream, q.replica)
	if !hasMatcher(asked, batch.OperatorShardLabel) {
		add(batch.OperatorShardLabel, labels.New(naming...).Get(batch.OperatorShardLabel))
	}
	q.Matchers = append(q.Matchers, append(stored, batch.EveryReplica()))
}

func hasMatcher(ms []*labels.Matcher, name string) bool {
	return slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return m.Name == name })
}

// stream is body.stream for the query.
func (q *readQuery) stream(ctx context.Context, b *body, form page.Form, send func([]page.Series) error) error {
	if q.replica == "" {
		return b.stream(ctx, q.Lookup, form, send)
	}
	before := b.series
	read := func(take func([]page.Series) error) error {
		b.series = before
		return b.stream(ctx, q.Lookup, form, func(series []page.Series) error { return take(q.hide(series)) })
	}
	charge, release := b.engine.Account()
	defer release()
	return reordering{without: q.external, charge: charge}.send(read, send)
}

// hide takes the hidden labels off the sender's streams, or it would not merge them with its own series.
func (q *readQuery) hide(series []page.Series) []page.Series {
	for i, s := range series {
		if s.Labels.Get(batch.ReplicaLabels[0]) == q.replica {
			series[i].Labels = labels.NewBuilder(s.Labels).Del(q.hidden...).Labels()
		}
	}
	return series
}
