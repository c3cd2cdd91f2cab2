package segment

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
)

// Identify goes through the retired series of a metric that have samples at or after since. For each it calls place, and stores
// the series' labels through the pointer that place returns. With nil the labels are not built. place may not keep the note.
func (s *Segment) Identify(metric string, since int64, place func(k Key, newest int64, note string) *labels.Labels) error {
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, metric)}
	return s.scan(ms, since, math.MaxInt64, func(p *Page) {
		for _, row := range p.rows {
			k, life := p.Life(row)
			if dst := place(k, life.MaxT, p.Note(row)); dst != nil {
				*dst = p.Labels(row)
			}
		}
	})
}
