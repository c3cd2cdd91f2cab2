package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metrics is a /metrics page, by series: `name`, or `name{label="value", ...}` with its labels sorted.
type Metrics map[string]float64

// Metrics reads /metrics under a query URL.
func (c *Client) Metrics(ctx context.Context) (Metrics, error) {
	page, err := c.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	return ParseMetrics(page)
}

// ParseSamples reads Prometheus' text format.
func ParseSamples(page []byte) (model.Vector, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	if err != nil {
		return nil, fmt.Errorf("parse /metrics: %w", err)
	}
	return expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
}

// ParseMetrics is ParseSamples without the times.
func ParseMetrics(page []byte) (Metrics, error) {
	samples, err := ParseSamples(page)
	m := make(Metrics, len(samples))
	for _, s := range samples {
		m[s.Metric.String()] = float64(s.Value)
	}
	return m, err
}

// Sum adds up the series of a metric, and fails if there is none.
func (m Metrics) Sum(name string) (sum float64, err error) {
	err = fmt.Errorf("there is no metric %s", name)
	for series, v := range m {
		if metric, _, _ := strings.Cut(series, "{"); metric == name {
			sum, err = sum+v, nil
		}
	}
	return sum, err
}
