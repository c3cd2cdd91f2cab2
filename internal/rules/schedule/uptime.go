package schedule

import (
	"math"
	"slices"
)

const (
	second = int64(1000)
	minute = 60 * second

	// BeatEvery is how often some gateway notes that the cluster takes writes.
	BeatEvery = second
	// NoticeTime is how long beats may go on after a shard has stopped taking writes.
	NoticeTime = 4 * second
	// MaxBuffered is how much of a backlog Prometheus keeps.
	MaxBuffered = 120 * minute
	// MinOutage is the shortest gap between beats that counts. A node's failover is shorter.
	MinOutage  = 5 * second
	maxOutages = 32
)

// Uptime records when some shard took no writes. Senders bring the samples of such a time late, or never.
// A rule that ran ahead of them would record a dip, or resolve an alert that still holds.
type Uptime struct {
	LastBeat int64    `json:"last_beat"`
	Outages  []Outage `json:"outages,omitempty"` // oldest first
}

// Outage is the time between two beats. End is 0 while the outage lasts.
type Outage struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// Extended says that the beat which seemed to end it had itself waited for seconds. That counts only once, so that a
	// cluster whose writes are always slow still evaluates its rules.
	Extended bool `json:"extended,omitempty"`
}

// Grace is how long senders may back off after an outage: half of its length, but at least 5 s and at most 2 minutes.
func (o Outage) Grace() int64 { return min(max((o.End-o.Start)/2, 5*second), 2*minute) }

// Overdue reports whether senders have had their back-off and half of the outage's length since its end, so that their backlog
// should have begun to come.
func (o Outage) Overdue(now int64) bool {
	return o.End != 0 && now >= max(o.End+(o.End-o.Start)/2, FailedWrites(o.Start, o.End).Until)
}

// ShadowEnd returns the last time in the Shadow of an outage that has ended.
func (o Outage) ShadowEnd() int64 { return o.End + min(2*(o.End-o.Start), 5*minute) }

// Beat returns the record after a write at the time now.
func (u Uptime) Beat(now int64) Uptime {
	if !u.Down(now) {
		return Uptime{LastBeat: now, Outages: u.Outages}
	}
	kept := slices.Clone(u.Outages[max(0, len(u.Outages)+1-maxOutages):])
	if last := len(kept) - 1; last >= 0 && kept[last].End == u.LastBeat && !kept[last].Extended {
		kept[last].End = now
		kept[last].Extended = true
	} else {
		kept = append(kept, Outage{Start: u.LastBeat, End: now})
	}
	return Uptime{LastBeat: now, Outages: kept}
}

// Down reports whether an outage is under way.
func (u Uptime) Down(now int64) bool { return now-u.LastBeat > MinOutage }

// Horizon returns the latest time that rules may evaluate. That is now, except while senders bring the backlog of an outage.
func (u Uptime) Horizon(now int64) int64 {
	for _, o := range u.Outages {
		if o.End-minute <= now && now < o.End+o.Grace() { // An outage that ends far ahead comes from clocks that were wrong.
			return min(now, o.Start)
		}
	}
	return now
}

// Hold is a stretch in which outages held up senders. It lasts from the start of one outage to the end of the last that began
// before senders had had their time to catch up. So a shard that returns for a moment ends no wait.
type Hold struct {
	Outage
	FirstEnd int64 // that of its first outage
}

// Due returns when senders must have brought the backlog of an outage that has ended. They get twice its length, up to MaxBuffered.
func (o Outage) Due() int64 { return o.End + min(2*(o.End-o.Start), MaxBuffered) }

// Unsettled returns a Hold for each outage whose samples may still come, if a rule that is done up to some time has not got past it.
// stillComing says that some are known to, so that senders are not yet due.
func (u Uptime) Unsettled(done, now int64, stillComing bool) (holds []Hold) {
	outages := u.upTo(now)
	for i, first := range outages {
		isLost := now >= first.End+MaxBuffered && !stillComing
		if first.End != 0 && (done > first.End+2*BeatEvery || isLost) {
			continue
		}
		h := Hold{first, first.End}
		due := first.Due() // The calm between two outages does not count, or a hold would grow with each that it takes in.
		down := first.End - first.Start
		for _, next := range outages[i+1:] {
			if next.Start < due {
				h.End = next.End
				due = max(due, next.Due())
				down += next.End - next.Start
			}
		}
		if h.End == 0 || now < (Outage{Start: h.End - down, End: h.End}).Due() || stillComing {
			holds = append(holds, h)
		}
	}
	return holds
}

// upTo returns the outages, with one that is under way.
func (u Uptime) upTo(now int64) []Outage {
	if u.Down(now) {
		return append(slices.Clone(u.Outages), Outage{Start: u.LastBeat})
	}
	return u.Outages
}

// Shadow returns the outage that may have left an evaluation at the time t short of samples. An outage casts its shadow
// for twice its length after its end, up to 5 minutes, since windows such as [1m] still reach into it.
// Outages whose shadows touch count as one.
func (u Uptime) Shadow(t, now int64) (_ Outage, ok bool) {
	var joined Outage
	until := int64(math.MinInt64)
	for _, o := range u.upTo(now) {
		if o.Start > until {
			joined.Start = o.Start
		}
		joined.End = o.End
		until = max(until, o.ShadowEnd())
		if t > joined.Start && (o.End == 0 || t <= until) {
			return joined, true
		}
	}
	return Outage{}, false
}
