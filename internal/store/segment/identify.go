package segment

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
)

// Identify goes through a metric's retired series whose lives reach since. It puts the labels of each where place says,
// unless that returns nil. place may not keep the note.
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
