package client

import (
	"encoding/json"

	"github.com/prometheus/common/model"
)

// Series is a member of the JSON of a vector or of a matrix. A vector's has one point.
type Series struct {
	Metric     map[string]string
	Values     []model.SamplePair
	Histograms []model.SampleHistogramPair
}

// UnmarshalJSON takes either form.
func (s *Series) UnmarshalJSON(b []byte) error {
	type lists Series
	either := struct {
		*lists
		Value     *model.SamplePair
		Histogram *model.SampleHistogramPair
	}{lists: (*lists)(s)}
	err := json.Unmarshal(b, &either)
	if either.Value != nil {
		s.Values = append(s.Values, *either.Value)
	}
	if either.Histogram != nil {
		s.Histograms = append(s.Histograms, *either.Histogram)
	}
	return err
}
