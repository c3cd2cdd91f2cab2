package mixed

import (
	"encoding/json"
	"fmt"
	"slices"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/bench/check"
)

// place identifies a sample or an exemplar.
type place struct {
	series   string
	t        int64
	exemplar string // its labels
}

func (p place) String() string { return fmt.Sprintf("%s%s at %d", p.series, p.exemplar, p.t) }

// points holds what check.Values gives for each sample of a reply.
type points map[place][]float64

// differenceFrom returns a place, at or after a floor, where two replies differ.
func (p points) differenceFrom(other points, floor int64) (place, bool) {
	for _, side := range []points{p, other} {
		for at := range side {
			if at.t >= floor && !slices.Equal(p[at], other[at]) {
				return at, true
			}
		}
	}
	return place{}, false
}

// pointOf returns how the reply would show a sample. The values are nil if it would not.
func (r *Read) pointOf(series string, f *fate) (place, []float64) {
	at := place{series: series, t: f.T}
	switch {
	case r.Route == exemplarsRoute && f.Exemplar:
		at.exemplar = f.exemplarLabels().String()
		return at, []float64{f.float()}
	case r.Route.isRemoteRead() && f.V == staleMarker:
		return at, []float64{staleMarker}
	case r.Route == exemplarsRoute || f.V == staleMarker:
		return at, nil
	}
	return at, check.Values(promql.Sample{F: f.float(), H: f.asHistogram})
}

// points decodes a reply with samples or exemplars.
func (r *Read) points() (points, error) {
	if r.Route == exemplarsRoute {
		return decodeExemplars(r.Body)
	}
	if r.Route.isRemoteRead() {
		return r.decodeRemoteRead()
	}
	got := points{}
	err := check.EachPoint([]byte(r.Body), func(lset labels.Labels, t int64, values []float64) {
		got[place{series: lset.String(), t: t}] = values
	})
	return got, err
}

func (p points) addOnce(at place, values ...float64) error {
	if p[at] != nil {
		return fmt.Errorf("%v is there twice", at)
	}
	p[at] = values
	return nil
}

func decodeExemplars(text string) (points, error) {
	var body struct {
		Data []struct {
			SeriesLabels labels.Labels
			Exemplars    []struct {
				Labels    labels.Labels
				Value     prommodel.SampleValue
				Timestamp prommodel.Time
			}
		}
	}
	if err := json.Unmarshal([]byte(text), &body); err != nil {
		return nil, err
	}
	got := points{}
	for _, s := range body.Data {
		for _, e := range s.Exemplars {
			if err := got.addOnce(place{s.SeriesLabels.String(), int64(e.Timestamp), e.Labels.String()}, float64(e.Value)); err != nil {
				return nil, err
			}
		}
	}
	return got, nil
}

// items decodes a look-up's series, names or values.
func (r *Read) items() ([]string, error) {
	if r.Route != seriesRoute {
		var body struct{ Data []string }
		err := json.Unmarshal([]byte(r.Body), &body)
		return body.Data, err
	}
	var body struct{ Data []labels.Labels }
	err := json.Unmarshal([]byte(r.Body), &body)
	var names []string
	for _, lset := range body.Data {
		names = append(names, lset.String())
	}
	return names, err
}
