package check

import (
	"encoding/json"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/bench/client"
)

// point is the value of one series at one step.
type point struct {
	labels labels.Labels
	values []float64 // see Values
}

// result holds points by time and then by labels.
type result map[int64]map[string]point

// add reports false if the series already has a point at t.
func (r result) add(t int64, lset labels.Labels, values ...float64) bool {
	if r[t] == nil {
		r[t] = map[string]point{}
	}
	key := string(lset.Bytes(nil))
	_, repeated := r[t][key]
	r[t][key] = point{lset, values}
	return !repeated
}

func (r result) addSample(s promql.Sample) { r.add(s.T, s.Metric, Values(s)...) }

// Values returns a sample's float alone, or its histogram's count and sum and then the bounds and count of each bucket in use.
func Values(s promql.Sample) []float64 {
	values := []float64{s.F}
	if s.H != nil {
		values = []float64{s.H.Count, s.H.Sum}
		for it := s.H.AllBucketIterator(); it.Next(); {
			if b := it.At(); b.Count != 0 {
				values = append(values, b.Lower, b.Upper, b.Count)
			}
		}
	}
	return values
}

// EachPoint calls each for every point in the JSON of a vector or a matrix, with what Values gives for it.
func EachPoint(body []byte, each func(lset labels.Labels, t int64, values []float64)) error {
	r, err := decode(body)
	for t, step := range r {
		for _, p := range step {
			each(p.labels, t, p.values)
		}
	}
	return err
}

// decode reads the JSON of a vector or a matrix.
func decode(body []byte) (result, error) {
	var answer struct {
		Status string
		Data   struct{ Result []client.Series }
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, fmt.Errorf("the answer is no vector or matrix: %w", err)
	}
	if answer.Status != "success" {
		return nil, fmt.Errorf("the answer has status %q", answer.Status)
	}
	r := result{}
	for _, s := range answer.Data.Result {
		if !r.addSeries(s) {
			return nil, fmt.Errorf("%v has a repeated or empty point", s.Metric)
		}
	}
	return r, nil
}

func (r result) addSeries(s client.Series) bool {
	lset := labels.FromMap(s.Metric)
	for _, p := range s.Values {
		if !r.add(int64(p.Timestamp), lset, float64(p.Value)) {
			return false
		}
	}
	for _, p := range s.Histograms {
		if p.Histogram == nil {
			return false
		}
		values := []float64{float64(p.Histogram.Count), float64(p.Histogram.Sum)}
		for _, b := range p.Histogram.Buckets {
			if b != nil && b.Count != 0 {
				values = append(values, float64(b.Lower), float64(b.Upper), float64(b.Count))
			}
		}
		if !r.add(int64(p.Timestamp), lset, values...) {
			return false
		}
	}
	return true
}
