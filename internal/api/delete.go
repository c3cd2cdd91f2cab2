package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
)

// A deletion that has waited in a proxy would take what has been written since. So a client may say when it has sent one.
const (
	// TimeHeader has the gateway's time, on the reply to a deletion that is too old.
	TimeHeader = "Tidemark-Time"

	maxDeletionDelay = 3 * time.Second
)

func (s *Server) mountDeletion() {
	for _, method := range []string{"POST ", "PUT "} {
		s.MountForTenant(method+"/api/v1/admin/tsdb/delete_series", Admin, Upload{s.measured("delete_series", s.deleteSeries)})
		// A deletion rewrites the files, so it leaves no tombstones.
		s.MountForTenant(method+"/api/v1/admin/tsdb/clean_tombstones", Admin, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNoContent)
		}))
	}
}

func (s *Server) deleteSeries(w http.ResponseWriter, r *http.Request) int {
	p := readParams(w, r)
	p.fail(s.memory.holdForm(p, maxDeletionDelay/3))
	if p.err != nil { // Compiling the selectors is what takes the memory.
		return sendFailure(w, classify(p.err))
	}
	l, err := s.lookup(p)
	p.check("match[]", err)
	now := s.cfg.Now()
	sent := p.timeOr("sent", now.UnixMilli())
	sparesAReplica := func(selector []*labels.Matcher) bool {
		return seemsToSpareAReplica(selector, s.cfg.Writer.ReplicaLabels())
	}
	switch {
	case p.err != nil:
		err = p.err
	case len(l.Matchers) == 0:
		err = fault.Invalid("no match[] parameter provided")
	case p.everyReplica() || slices.ContainsFunc(slices.Concat(l.Matchers...), batch.AsksForStreams):
		err = fault.Invalid("a deletion takes the samples of every replica, so it cannot have dedup=false")
	case slices.ContainsFunc(l.Matchers, sparesAReplica):
		err = fault.Invalid(`a deletion takes the samples of every replica, so a matcher on a replica's label would spare none: ` +
			`leave it out, or add one such as __replica__!="" for series that were written with replica_label=keep`)
	case l.End < l.Start:
		err = fault.Invalid("end is before start")
	case sent < now.Add(-maxDeletionDelay).UnixMilli():
		w.Header().Set(TimeHeader, now.UTC().Format(time.RFC3339Nano))
		err = fault.Invalid("the deletion was sent over %s ago, and its client may have given it up", maxDeletionDelay)
	default:
		defer intake.From(r.Context()).Probe()() // A deletion that outlives its client would take what is written afterwards.
		s.cfg.Logger.With(s.giverOf(r)...).Warn("deleting series", "match", r.Form["match[]"], "start", r.Form.Get("start"), "end", r.Form.Get("end"))
		err = s.cfg.Writer.DeleteAfterNotice(r.Context(), batch.Deletion{Selectors: l.Matchers, MinT: l.Start, MaxT: l.End})
	}
	if err != nil {
		return sendFailure(w, classify(err))
	}
	w.WriteHeader(http.StatusNoContent)
	return http.StatusNoContent
}

// seemsToSpareAReplica reports whether a selector is like up{__replica__!="a"}. With dedup=false that selects some of a
// pair's streams, but here it would match the series itself, which lacks the label.
func seemsToSpareAReplica(selector []*labels.Matcher, extra batch.ExtraReplicaLabels) bool {
	namesReplica := false
	for _, m := range selector {
		if !extra.NamesReplica(m.Name) {
			continue
		}
		if !m.Matches("") {
			return false
		}
		namesReplica = true
	}
	return namesReplica
}
