package serve

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/suspect"
)

// suspectsOf returns what a selector may match of the series that seemed to have a second writer. A leaf asks for its whole
// range, whatever a summary or a cache supplies, so every path gives the same warning.
func suspectsOf(sources []source, selector []*labels.Matcher, mint, maxt int64) suspect.List {
	var found []suspect.Finding
	for i := range sources {
		found = sources[i].Suspects(found, selector, mint, maxt)
	}
	return suspect.List(nil).With(found...)
}
