package serve

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/suspect"
)

// suspectsOf returns what a selector may match of the series that seemed to have a second writer. A leaf asks for its whole
// range, whatever a summary or a cache supplies, so every path gives the same warning.
func suspectsOf(sources []source, selector []*labels.Matcher, mint, maxt int64) suspect.List {
	var found []suspect.Finding
	for i := range sources {
		src := &sources[i]
		own := src.Suspects(nil, selector, mint, maxt)
		found = append(found, slices.DeleteFunc(own, func(f suspect.Finding) bool { return src.hides(f.Metric) })...)
	}
	return suspect.List(nil).With(found...)
}
