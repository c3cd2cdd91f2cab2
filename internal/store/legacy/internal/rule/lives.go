package rule

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

const (
	// slidingSpan is the longest time for which a start that moves with every sample is recognised, in milliseconds.
	slidingSpan = 60_000
	// handover is for how long a process may run before the last sample of the one that it replaces, in milliseconds.
	handover = 60_000
	// wobble is how close two starts must be, in nanoseconds, to pass for one that is worked out anew at each sample.
	wobble = int64(time.Second)
	// maxLives are kept, or fewLives while every point has had a start of its own, as many senders' gauges do.
	maxLives, fewLives = 16, 4
)

// life is the samples that a series has from one process of an exclusive sender.
type life struct {
	start       int64   // as in batch.Sender
	first, last int64   // the times of its samples, but for stale markers
	level       float64 // at last
	sure        bool    // it is a process, and no artefact of how its sender sets starts
}

// risesWith reports whether one count could have both s and the life's last sample.
func (l *life) risesWith(s Sample) bool {
	return !(s.T > l.last && s.level() < l.level || s.T < l.last && s.level() > l.level)
}

// mayHaveBegunAt reports whether s may be the life's next sample, with its true start. A collector that sees a count fall knows
// only that it began before that sample, and says so with a start one millisecond earlier. It takes a stale marker for a fall too.
// After its own restart it may know better.
func (l *life) mayHaveBegunAt(start int64, s Sample, st Stream) bool {
	fall := Sample{T: millis(l.start) + 1, V: math.Float64frombits(value.StaleNaN)}
	return 0 < start && millis(start) < l.first && s.T > l.last && l.risesWith(s) && (fall.T == l.first || st.Has(fall))
}

// carriesOn reports whether one count could have had an earlier life, if there is one, and then l.
func (l *life) carriesOn(earlier *life) bool {
	return earlier == nil || earlier.last < l.first && earlier.level <= l.level
}

// lives says which processes have written a series. A life only grows, so a sample that is turned away stays so.
type lives struct {
	list     []life
	horizon  int64 // the samples after this time are all of lives in the list; None if all are
	taken    int64 // those after this time are all the writer's
	parted   bool  // a process has been turned away
	followed bool  // the writer is batch.Follows
	versions
}

func millis(nanos int64) int64 { return nanos / int64(time.Millisecond) }

func repeats(from batch.Sender) bool { return from.Role == batch.Repeats || from.Role == batch.Spans }

func (ls *lives) find(start int64) *life {
	if i := slices.IndexFunc(ls.list, func(l life) bool { return l.start == start }); i >= 0 {
		return &ls.list[i]
	}
	return nil
}

// judge returns 0 if s belongs in the series, which it does unless its process has run beside one that is there.
func (ls *lives) judge(from batch.Sender, s Sample, st Stream) batch.Cause {
	own, since := ls.find(from.Start), millis(from.Start) // s would give its process the time in (since, until]
	until := s.T
	switch {
	case own != nil && s.T < own.first && repeats(from):
		since, until = s.T, own.first
	case own != nil && s.T < own.first && s.T <= ls.horizon && ls.parted: // It may have been turned away before its life began.
		return byPast(from)
	case own != nil && s.T <= own.last:
		return 0
	case own != nil:
		since = own.last
	case from.Role == batch.Marked:
		since = s.T
	}
	beside, spans := false, from.Role == batch.Spans && !ls.wobbles(from.Start)
	for i := range ls.list {
		other := &ls.list[i]
		began := other.first
		if from.Role == batch.Counts && other.start > 0 {
			began = millis(other.start)
		}
		overlaps := (began < until && other.last > since || other.last == s.T) && (other.sure || twoProcesses(from, s, own, other))
		if spans && other.start > 0 {
			overlaps = overlaps || min(s.T, other.last)-millis(max(from.Start, other.start)) > handover
		}
		if other != own && overlaps && (ls.parted || !other.carriesOn(own) || !other.mayHaveBegunAt(from.Start, s, st)) {
			other.sure, beside = true, true
		}
	}
	switch {
	case beside, own == nil && s.T <= ls.horizon && ls.parted: // Among several processes, a forgotten time is likely another's.
		return batch.Beside
	case since < ls.horizon, own == nil && from.Leads, own == nil && from.Role == batch.Marked && (ls.parted || ls.horizon != None):
		return byPast(from)
	}
	return 0
}

// wobbles reports whether two of the starts, with one more, are nearly the same. A new one then says nothing by itself, however far off it is.
func (ls *lives) wobbles(start int64) bool {
	for i, l := range ls.list {
		near := func(start int64) bool { return start != l.start && max(start-l.start, l.start-start) < wobble }
		if near(start) || slices.ContainsFunc(ls.list[:i], func(other life) bool { return near(other.start) }) {
			return true
		}
	}
	return false
}

// twoProcesses reports whether an overlap of s with another life is to be believed. own is nil for a new life.
func twoProcesses(from batch.Sender, s Sample, own, other *life) bool {
	if from.Role == batch.Rises {
		// Two collectors that scrape one target have one id and two starts as well, but their counts rise together.
		return own != nil && s.level() >= own.level && (other.level < own.level || !other.risesWith(s))
	}
	if other.last == s.T && (from.Role == batch.Marked || math.Float64bits(other.level) != math.Float64bits(s.level())) {
		return true
	}
	switch from.Role {
	case batch.Counts:
		return own != nil || millis(from.Start) < s.T && !slides(from.Start, s, other) // Some give a point's own time as its start.
	case batch.Marked:
		// After a longer spell of the other, it is the target's old version that has come back.
		return s.T < other.last || own != nil && other.first == other.last
	case batch.Spans:
		// Starts within a millisecond, of counts that rise together, are one that is worked out anew each time.
		if near := max(from.Start-other.start, other.start-from.Start) <= int64(time.Millisecond); near && own != nil {
			return !other.risesWith(s) || !other.risesWith(Sample{T: own.last, V: own.level})
		}
		return own != nil || s.T < other.last
	default:
		return own != nil || s.T < other.last
	}
}

// slides reports whether s and another life's only sample look like those of a sender whose start is always so long ago.
func slides(start int64, s Sample, other *life) bool {
	span, before := s.T-millis(start), other.last-millis(other.start)
	return s.T != other.last && other.risesWith(s) && span <= slidingSpan && max(span-before, before-span) <= 1
}

// judgeEnd is judge for a stale marker or the report of a failed scrape. Its start may be any, so it goes where its process's
// samples are, and if it has none, here.
func (ls *lives) judgeEnd(from batch.Sender, s Sample, st Stream) batch.Cause {
	own := ls.find(from.Start)
	succeeded := own != nil && slices.ContainsFunc(ls.list, func(l life) bool { return l.last > own.last && l.first <= s.T })
	switch {
	case succeeded && (from.Role == batch.Counts || repeats(from)) && !st.Has(s):
		return batch.Beside // or it would hide its successor
	case !ls.parted && ls.horizon == None && !from.Leads, own != nil && !succeeded && own.last >= ls.horizon, st.Has(s):
		return 0
	}
	return byPast(from)
}

func byPast(from batch.Sender) batch.Cause {
	switch {
	case from.Past == 0:
		return batch.Unsure
	case from.Past&batch.WasBeside != 0:
		return batch.Beside
	}
	return 0
}

// note records a sample that has been stored.
func (ls *lives) note(from batch.Sender, s Sample) {
	own := ls.find(from.Start)
	switch {
	case own != nil:
		own.sure = own.sure || from.Role == batch.Counts && s.T != own.last
		if from.Role != batch.Marked {
			own.first = min(own.first, s.T)
		} else if s.T > own.last && slices.ContainsFunc(ls.list, func(l life) bool { return l.last > own.last }) {
			own.first = s.T
		}
		if s.T > own.last {
			own.last, own.level = s.T, s.level()
		}
		return
	case s.T <= ls.horizon:
		return
	}
	ls.list = append(ls.list, life{start: from.Start, first: s.T, last: s.T, level: s.level()})
	steady := !repeats(from) || ls.parted || slices.ContainsFunc(ls.list, func(l life) bool { return l.first != l.last })
	if len(ls.list) <= fewLives || len(ls.list) <= maxLives && steady {
		return
	}
	// The oldest stays for a while, so that one of many processes is known when it is heard again.
	slices.SortStableFunc(ls.list, func(a, b life) int { return cmp.Compare(a.last, b.last) })
	gone := 0
	if ls.list[0].last >= s.T-longestInterval {
		gone = 1
	}
	ls.horizon = max(ls.horizon, ls.list[gone].last)
	ls.list = slices.Delete(ls.list, gone, gone+1)
}

// hasKin stands in the place of followed. A series that follows has no kin.
const hasKin = 2

// append writes times relative to base.
func (ls *lives) append(dst []byte, base int64) []byte {
	dst = wire.AppendBool(appendVarints(dst, ls.horizon-base, ls.taken-base), ls.parted)
	if ls.followed || ls.kin == 0 {
		dst = wire.AppendBool(dst, ls.followed)
	} else {
		dst = binary.AppendUvarint(append(dst, hasKin), uint64(ls.kin))
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(ls.refused)), uint64(ls.former))
	}
	dst = binary.AppendUvarint(dst, uint64(len(ls.list)))
	for _, l := range ls.list {
		dst = wire.AppendBool(wire.AppendFloat(appendVarints(dst, l.start, l.first-base, l.last-base), l.level), l.sure)
	}
	return dst
}

func readLives(in *wire.Reader, base int64) lives {
	ls := lives{horizon: base + in.Varint(), taken: base + in.Varint(), parted: in.Bool()}
	if kind := in.Byte(); kind == hasKin {
		ls.versions = versions{batch.Kin(in.Uvarint()), uint32(in.Uvarint()), uint32(in.Uvarint())}
	} else {
		ls.followed = kind != 0
	}
	for range in.Count() {
		ls.list = append(ls.list, life{in.Varint(), base + in.Varint(), base + in.Varint(), in.Float(), in.Bool()})
	}
	return ls
}

// releasedLives returns what 0.2.0 knew: the start of the process that has the series, and that its newest sample is that one's.
func releasedLives(start int64, steady bool, newest Sample) lives {
	ls := lives{horizon: newest.T, taken: newest.T}
	if start != 0 && newest.T != None && !newest.stale() {
		ls.list = []life{{start: start, first: newest.T, last: newest.T, level: newest.V, sure: steady}}
	}
	return ls
}
