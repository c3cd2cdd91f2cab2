package route

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// Each replica of a pair has its own stream of a series, among which shards choose (see package store/dedup). A gateway only
// puts the replica's name in batch.StreamLabel.

// replicaLabels is the extra labels that name a replica under one map.
type replicaLabels struct {
	of    *cluster.Map
	extra batch.ExtraReplicaLabels
}

// ReplicaLabels returns those that the cluster's gateways have been given.
func (w *Writer) ReplicaLabels() batch.ExtraReplicaLabels {
	m := w.cfg.Source.Map()
	known := w.replicaLabels.Load()
	if known == nil || known.of != m {
		known = &replicaLabels{m, m.ReplicaLabels(w.cfg.ReplicaLabels)}
		w.replicaLabels.Store(known)
	}
	return known.extra
}

// Origin is what a request's URL says about its sender.
type Origin struct {
	// Pair and Replica name the sender, together with any label that does. Without either it is no part of a pair.
	Pair, Replica string
	// KeepLabel makes those that do name one labels like any other.
	KeepLabel bool
	// History marks a restore or an import, as in batch.History.
	History bool
	// Notes is the claim of each float of a restore, if those are no samples.
	Notes *batch.Claim
	// Lease is set for a load whose samples must not be stored once it has lost that lease.
	Lease *Lease
}

// From names the request's sender. It must come before Resolve.
func (r *Request) From(o Origin) {
	r.keepLabel = o.KeepLabel
	r.history = o.History
	r.notes = o.Notes
	r.lease = o.Lease
	r.replicaName = batch.JoinNames(o.Pair, o.Replica)
}

// sender returns who sent a series, which may be nil if the request has no claims.
func (r *Request) sender(s *series) batch.Sender {
	if r.notes != nil {
		return batch.Sender{Claim: r.notes}
	}
	if r.history && !r.layout.Layout.BySource { // A release up to 0.3.0 created the cluster.
		return batch.Sender{Replica: batch.History, Source: batch.OwnBackup}
	}
	if r.history {
		return batch.Sender{Replica: batch.History}
	}
	if r.claims.body != nil {
		return batch.Sender{Claim: r.claims.of(s)}
	}
	return batch.Sender{}
}

func (r *Request) readReplicaLabels() {
	r.replicaLabels = nil
	if !r.keepLabel {
		r.replicaLabels = r.w.ReplicaLabels()
	}
}

// keyByOrigin tells apart the series that have the same bytes, but to which the URL or a new --replica-label gives other labels.
func (r *Request) keyByOrigin() {
	r.readReplicaLabels()
	isPlain := !r.keepLabel && !r.history && r.replicaName == ""
	if isPlain && len(r.replicaLabels) == 0 {
		return
	}
	origin := r.w.hasher.Sum([]byte(r.replicaName)).With(1)
	for _, label := range r.replicaLabels {
		origin = origin.Then(r.w.hasher.Sum([]byte(label)))
	}
	if r.keepLabel {
		origin = origin.With(2)
	}
	if r.history { // Loaded series are outside the quota, so a sender that takes one up must ask for room.
		origin = origin.With(5)
	}
	for i := range r.series {
		r.series[i].key = r.series[i].key.Then(origin)
	}
}

// nameStream replaces the labels in r.list that name a replica by batch.StreamLabel. A restore sends that label itself.
func (r *Request) nameStream() {
	if slices.ContainsFunc(r.list, isStreamLabel) {
		return
	}
	name := r.replicaName
	if !r.keepLabel {
		name = batch.JoinNames(r.replicaLabels.CutReplica(r.list), name)
	}
	if name != "" {
		r.list = append(r.list, labels.Label{Name: batch.StreamLabel, Value: name})
	}
}

func isStreamLabel(l labels.Label) bool { return l.Name == batch.StreamLabel }
