package planner

import (
	"time"

	"harborline.example/tidemark/internal/plan/demand"
)

// In a flood of one-off queries, the planner cannot keep a want for every shape, and gateways send most shapes only as a hash, a
// demand.Glimpse. A shape that does repeat must still be noticed at its third request. So the planner keeps just two timestamps
// for each hash.

// maxSightings is over five minutes of 10,000 new shapes a second. They take about 100 MB, which the collector need not scan.
const maxSightings = 3_600_000

// sightings has the times of the last two requests of every shape, whether or not the shape has a want.
type sightings map[demand.Glimpse]sighting

// A sighting is Unix seconds plus one, newest first. 0 is no request.
type sighting [repeats - 1]uint32

// with returns a shape's latest requests, if these further ones were added.
func (all sightings) with(shape demand.Glimpse, requests int64, at time.Time) (r recent) {
	for i, second := range all[shape] {
		if second != 0 {
			r[i] = time.Unix(int64(second-1), 0)
		}
	}
	r.add(requests, at)
	return r
}

func (all sightings) set(shape demand.Glimpse, r recent) {
	var s sighting
	for i := range s {
		if !r[i].IsZero() {
			s[i] = uint32(max(r[i].Unix(), 0) + 1)
		}
	}
	all[shape] = s
}

// forget looks at a few shapes for each that was added, and drops the old ones. Beyond maxSightings it drops any.
func (all sightings) forget(added int, now time.Time) {
	const looksPerShape = 8
	looks := looksPerShape * added
	oldest := now.Add(-repeatWithin).Unix()
	for shape, s := range all {
		if looks == 0 {
			return
		}
		looks--
		if int64(s[0]) <= oldest || len(all) > maxSightings {
			delete(all, shape)
		}
	}
}
