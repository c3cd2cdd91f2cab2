package repair

import (
	"cmp"
	"math"

	"harborline.example/tidemark/internal/rules/schedule"
)

// A Timetable is a unit's times through all its eras, oldest first. An edit of the interval or the query_offset moves them, so
// the stale marker that ends a series of one era may be at a time of the next.
type Timetable []eraTimes

type eraTimes struct {
	from int64 // the first era has no beginning
	grid schedule.Grid
}

// Timetable takes unitOf as Look does. An era whose text is no longer kept gets the times of u.
func (s State) Timetable(u *Unit, unitOf func(text uint64) *Unit) Timetable {
	var table Timetable
	for _, era := range s.Eras {
		table = append(table, eraTimes{era.From, cmp.Or(unitOf(era.Text), u).grid})
	}
	table[0].from = math.MinInt64
	return table
}

// latest returns the last time that is not later than t.
func (table Timetable) latest(t int64) int64 {
	last := len(table) - 1
	era := table[last]
	if at := era.grid.Latest(t); at >= era.from {
		return at
	}
	return table[:last].latest(min(t, era.from-1))
}

// after returns the first time that is later than t.
func (table Timetable) after(t int64) int64 {
	at := table[0].grid.After(t)
	if len(table) == 1 || at < table[1].from {
		return at
	}
	return table[1:].after(max(t, table[1].from-1))
}
