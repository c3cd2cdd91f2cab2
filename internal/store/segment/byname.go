package segment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// retireesByName is Retirees for a selector that fixes no metric name but is limited to one tenant, and so matches few metrics.
// It finds their names in the label index, and reads only their pages.
func (s *Segment) retireesByName(ms []*labels.Matcher, mint, maxt int64) (Cursor, error) {
	all := Cursor{s: s, ms: ms, mint: mint, maxt: maxt}
	if !s.Retired.Overlaps(mint, maxt) {
		return all, nil
	}
	onName := slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return m.Name != NameLabel })
	var metrics []uint32
	if _, err := s.Values(NameLabel, onName, s.Retired, func(name string) { metrics = append(metrics, MetricHash(name)) }); err != nil {
		return Cursor{}, err
	}
	slices.Sort(metrics)
	for _, metric := range slices.Compact(metrics) {
		c, err := s.retireesOf(metric, ms, mint, maxt)
		if err != nil {
			return Cursor{}, err
		}
		if c.at < c.end {
			all.later = append(all.later, [2]int{c.at, c.end})
			all.laterPages += c.end - c.at
		}
	}
	all.skipGap()
	return all, nil
}

// skipGap goes on to the next range of pages, if the present one has ended.
func (c *Cursor) skipGap() {
	if c.at < c.end || len(c.later) == 0 {
		return
	}
	c.at, c.end = c.later[0][0], c.later[0][1]
	c.later = c.later[1:]
	c.laterPages -= c.end - c.at
}
