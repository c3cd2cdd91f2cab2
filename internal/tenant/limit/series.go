package limit

import (
	"context"
	"slices"
	"sync"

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
	New  bool  `json:"new"`
	Keys []Key `json:"-"`
}

// A Verdict lists the series of a claim that do not get in.
type Verdict struct {
	Refused []Key `json:"-"`
	// ForNow says that they are not known to be over the quota, so their sender must try again.
	ForNow bool `json:"for_now,omitempty"`
}

// Cluster is what Series needs.
type Cluster interface {
	// Count returns a tenant's size, and which of some keys are among its live series.
	Count(ctx context.Context, id tenant.ID, keys []Key) (_ shardapi.Size, live []Key, _ error)
	// Live is Count without the first result.
	Live(ctx context.Context, id tenant.ID, keys []Key) ([]Key, error)
	// CountRivals counts the series that were active at a time in the past, or have begun since and still are.
	CountRivals(ctx context.Context, id tenant.ID, at int64) (int64, error)
	// AskHome passes a claim to Series.Judge of the tenant's home gateway.
	AskHome(context.Context, Claim) Verdict
}

// Series keeps tenants to their quotas of series. It is safe for concurrent use.
type Series struct {
	Cluster Cluster

	ledgers sync.Map // *ledger by tenant.ID
}

// Refuse returns those of a claim's series that are not live, and for which the quota has no room.
// backlogAt returns the time of the first sample of some series if their sender is behind, and otherwise 0.
func (s *Series) Refuse(ctx context.Context, c Claim, backlogAt func([]Key) int64) Verdict {
	doubtful := s.Cluster.AskHome(ctx, c).Refused
	if len(doubtful) == 0 {
		return Verdict{}
	}
	live, err := s.Cluster.Live(ctx, c.Tenant, doubtful)
	if err != nil {
		return Verdict{Refused: doubtful, ForNow: true}
	}
	isLive := SetOf(live)
	c.Keys = slices.DeleteFunc(slices.Clone(doubtful), func(k Key) bool { return isLive[k] })
	c.New = true
	if len(c.Keys) == 0 {
		return Verdict{}
	}
	verdict := s.Cluster.AskHome(ctx, c)
	if len(verdict.Refused) == 0 || verdict.ForNow {
		return verdict
	}
	// A backlog brings series faster than their predecessors fall silent and retire. If it fitted in its own time, it will again.
	if at := backlogAt(verdict.Refused); at != 0 {
		rivals, err := s.Cluster.CountRivals(ctx, c.Tenant, at)
		verdict.ForNow = err != nil || rivals < c.Quota
	}
	return verdict
}

// SetOf turns a list into a set.
func SetOf(keys []Key) map[Key]bool {
	set := make(map[Key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return set
}
