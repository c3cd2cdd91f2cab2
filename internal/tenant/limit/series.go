package limit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

// livePerActive bounds a tenant's live series, as a multiple of its quota. Those that have ended are free, so a rollout needs
// no room. But they could come back unasked until they retire.
const livePerActive = 3

// Key names a series.
type Key = shardapi.SeriesKey

// Counted returns how many series count against a quota.
func Counted(s shardapi.Size) int64 { return max(s.Active, s.Live/livePerActive) }

// A Claim asks a tenant's home gateway for room.
type Claim struct {
	Tenant tenant.ID `json:"tenant"`
	Quota  int64     `json:"quota"`
	// New says that the series are known not to be live. Otherwise they get in only if there is ample room for all.
	New bool `json:"new"`
	// At is the time of the series' first samples if those are late, and otherwise 0.
	At int64 `json:"at,omitempty"`
	// Age is that of the oldest sample of the request's series, and Newest the time of their newest.
	Age    time.Duration `json:"age,omitempty"`
	Newest int64         `json:"newest,omitempty"`
	// A Trial also has series of later times. It takes what room there is, and nothing is refused for good.
	Trial bool `json:"trial,omitempty"`
	// Computed series, as of a backfill, have no sender that could wait for others to retire.
	Computed bool `json:"computed,omitempty"`
	// Early says that the request's other samples are not stored yet, and that it will ask again once they are.
	Early bool `json:"early,omitempty"`
	// OfMarkers only asks which of the series, which have nothing but stale markers, must not claim room.
	OfMarkers bool `json:"of_markers,omitempty"`
	// Targets are those of the series. Series.Refuse gets them from TargetsOf, if that is set, once the series are known to be new.
	Targets   []tenant.Target             `json:"targets,omitempty"`
	TargetsOf func([]Key) []tenant.Target `json:"-"`
	Keys      []Key                       `json:"-"`
	// Markers are those of Keys that have nothing but stale markers. Only Series.Refuse uses them.
	Markers []Key `json:"-"`
}

// A Count is a tenant's size as it was at one time.
type Count struct {
	shardapi.Size
	// Resident is how many series are live now, whatever the times of their samples.
	Resident int64
	// Behind is how many of them are getting late samples.
	Behind int64
}

// An Audit tells from their samples how many of a tenant's series were active at one time.
type Audit struct {
	// Proved is how many surely were. Likely also has those whose next sample was not yet due.
	Proved, Likely int64
	// Keys are those among the proved ones that were asked about.
	Keys []Key
}

// A Verdict lists the series of a claim that do not get in.
type Verdict struct {
	Refused []Key `json:"-"`
	// ForNow says that they are not known to be over the quota, so their sender must try again.
	ForNow bool `json:"for_now,omitempty"`
	// Watched are the series that have no lasting place even if they are live. Each of their writes must ask again.
	Watched []Key `json:"-"`
}

// Cluster is what Series needs.
type Cluster interface {
	// Count returns a tenant's size at a time as in Claim.At, and which of some keys are among its live series.
	Count(ctx context.Context, id tenant.ID, at int64, keys []Key) (_ Count, live []Key, _ error)
	// Live is Count without the first result.
	Live(ctx context.Context, id tenant.ID, keys []Key) ([]Key, error)
	// Audit reads the series that have samples after a time. If thorough it reads all, since theirs may have come out of order.
	Audit(ctx context.Context, id tenant.ID, at int64, keys []Key, thorough bool) (Audit, error)
	// LikelyBeside is Audit.Likely without the series that one of some targets may have replaced. It holds only if isNew, which says
	// that the time is not that of a scrape which one of them was expected to have.
	LikelyBeside(ctx context.Context, id tenant.ID, at int64, targets []tenant.Target) (likely int64, isNew bool, _ error)
	// AskHome passes a claim to Series.Judge of the tenant's home gateway.
	AskHome(context.Context, Claim) Verdict
}

// Series keeps tenants to their quotas of series. It is safe for concurrent use.
type Series struct {
	Cluster Cluster

	ledgers sync.Map // *ledger by tenant.ID
}

// Refuse returns those of a claim's series that are not live, and for which the quota has no room. Each is judged at its own
// time, so a backlog loses only what it would have lost on time. lateAt has that time, as in Claim.At, for those that are late.
func (s *Series) Refuse(ctx context.Context, c Claim, lateAt map[Key]int64) (verdict Verdict) {
	first := s.Cluster.AskHome(ctx, c)
	if len(first.Refused) == 0 {
		return first
	}
	live, err := s.Cluster.Live(ctx, c.Tenant, first.Refused)
	if err != nil {
		first.ForNow = true
		return first
	}
	verdict.Watched = first.Watched
	rest := without(first.Refused, without(live, without(first.Watched, c.Markers))) // An evicted series may end.
	if markers := without(rest, without(rest, c.Markers)); len(markers) > 0 {
		part := s.Cluster.AskHome(ctx, Claim{Tenant: c.Tenant, Quota: c.Quota, OfMarkers: true, Keys: markers})
		if part.ForNow {
			return Verdict{Refused: rest, ForNow: true, Watched: first.Watched}
		}
		verdict.Refused = part.Refused
		rest = without(rest, part.Refused)
	}
	timeOf := func(k Key) int64 { return cmp.Or(lateAt[k], math.MaxInt64) }
	slices.SortStableFunc(rest, func(a, b Key) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	// Each time takes a count. So all that are late first try the earliest.
	if n := sort.Search(len(rest), func(i int) bool { return lateAt[rest[i]] == 0 }); n > 0 && lateAt[rest[0]] != lateAt[rest[n-1]] {
		trial := c
		trial.New, trial.Trial, trial.At, trial.Keys = true, true, lateAt[rest[0]], rest[:n]
		part := s.Cluster.AskHome(ctx, trial)
		verdict.Watched = append(verdict.Watched, part.Watched...)
		rest = slices.Concat(part.Refused, rest[n:])
	}
	// And while the tenant proves to be over its quota, ever longer spans are judged as one.
	for span := int64(0); len(rest) > 0; {
		n := sort.Search(len(rest), func(i int) bool { return timeOf(rest[i])-span > timeOf(rest[0]) })
		c.New, c.At, c.Keys, rest = true, lateAt[rest[0]], rest[:n], rest[n:]
		if c.TargetsOf != nil {
			c.Targets = c.TargetsOf(c.Keys)
		}
		part := s.Cluster.AskHome(ctx, c)
		verdict.Refused = append(verdict.Refused, part.Refused...)
		verdict.Watched = append(verdict.Watched, part.Watched...)
		if part.ForNow {
			return Verdict{Refused: append(verdict.Refused, rest...), ForNow: true, Watched: verdict.Watched}
		}
		if len(part.Refused) > 0 {
			span = max(2*span, time.Second.Milliseconds())
		} else {
			span = 0
		}
	}
	return verdict
}

func without(keys, some []Key) []Key {
	set := SetOf(some)
	return slices.DeleteFunc(slices.Clone(keys), func(k Key) bool { return set[k] })
}

// SetOf turns a list into a set.
func SetOf(keys []Key) map[Key]bool {
	set := make(map[Key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return set
}
