package mixed

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/oracle"
)

// federationMismatch requires of each series its last required sample, or any later one that may be shown.
func (j *judge) federationMismatch(r *Read, selector parser.Expr) string {
	unexplained, err := decodeFederation(r.Body)
	if err != nil {
		return err.Error()
	}
	// The gateway's "now" lies somewhere in the exchange.
	sent, ended, lookback := r.Sent.UnixMilli(), r.Ended.UnixMilli(), oracle.Lookback.Milliseconds()
	for _, v := range j.model.views(r, selector, window{sent - lookback, ended, max(ended-lookback+1, j.floorAt(r.Ended))}) {
		mayBeMissing := false
		for _, x := range slices.Backward(v.samples) {
			at, want := r.pointOf(v.name.String(), x.fate)
			if want != nil && slices.Equal(unexplained[at], want) {
				delete(unexplained, at)
				break
			}
			mayBeMissing = mayBeMissing || x.V == staleMarker
			if x.state != required || x.T > sent {
				continue
			}
			if !mayBeMissing {
				return fmt.Sprintf("it has neither %v nor a later sample: %v", at, x.fate)
			}
			break
		}
	}
	for at, got := range unexplained {
		return fmt.Sprintf("%v is %v, which is not the series' last sample", at, got)
	}
	return ""
}

func decodeFederation(page string) (points, error) {
	samples, err := client.ParseSamples([]byte(page))
	if err != nil {
		return nil, err
	}
	got := points{}
	for _, s := range samples {
		var lset labels.Labels
		for name, value := range s.Metric {
			lset = withLabel(lset, string(name), string(value))
		}
		if err := got.addOnce(place{series: lset.String(), t: int64(s.Timestamp)}, float64(s.Value)); err != nil {
			return nil, err
		}
	}
	return got, nil
}
