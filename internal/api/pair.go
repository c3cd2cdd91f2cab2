package api

import (
	"context"
	"fmt"
	"net/http"
	"unicode/utf8"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/engine"
	"harborline.example/tidemark/internal/write/route"
)

const maxPairName = 256

// commitFor returns how to commit r. For a replica of a pair, that sets status to 202 if any sample is left to the other.
// Those count as written, or the sender would report them as lost.
func (s *Server) commitFor(r *http.Request, status *int) (func(*route.Request) (route.Written, error), error) {
	query := r.URL.Query()
	if !query.Has("pair") && !query.Has("replica") {
		return (*route.Request).Commit, nil
	}
	replica := route.Replica{Pair: query.Get("pair"), Name: query.Get("replica")}
	for _, name := range []string{replica.Pair, replica.Name} {
		if name == "" || len(name) > maxPairName || !utf8.ValidString(name) {
			return nil, fault.Invalid("the parameters pair and replica go together, and each is 1 to %d bytes of UTF-8", maxPairName)
		}
	}
	return func(req *route.Request) (route.Written, error) {
		stored, standby, err := req.CommitFrom(r.Context(), replica, s.readClaims)
		if standby != (route.Written{}) {
			*status = http.StatusAccepted
		}
		return route.Written{Floats: stored.Floats + standby.Floats, Histograms: stored.Histograms + standby.Histograms}, err
	}, nil
}

// readClaims is a route.Ledger.
func (s *Server) readClaims(ctx context.Context, pair string, from, to int64) (map[int64]float64, error) {
	query := fmt.Sprintf("%s{pair=%q}[%dms]", route.PairMetric, pair, to-from+1)
	res, err := s.cfg.Engine.Query(ctx, engine.Request{Query: query, Start: to, End: to, Exact: true})
	if err != nil {
		return nil, err
	}
	claims := map[int64]float64{}
	found, _ := res.Value.(promql.Matrix)
	for _, series := range found {
		if series.Metric.Len() > 2 { // not the claims, but a copy that came back with a sender's labels
			continue
		}
		for _, p := range series.Floats {
			claims[p.T] = p.F
		}
	}
	return claims, nil
}
