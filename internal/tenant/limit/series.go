package limit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// inFlight is the longest that an admitted series takes to reach its shard.
	inFlight = 20 * time.Second
	// A ledger counts again after maxCountAge, or once it has admitted maxUncounted series.
	maxCountAge, maxUncounted = 5 * time.Minute, 100_000
	// It also counts before a refusal, since series may have ended, but at most once in leastRecount or in recountCost times as long as that takes.
	leastRecount, recountCost = time.Second, 50
	// askTimeout bounds the wait that a quota adds to a write. After a failure the tenant's writes wait for none for retryAfter.
	askTimeout, retryAfter = 3 * time.Second, 5 * time.Second
)

// Key names a series, or one replica's stream of it.
type Key = shardapi.SeriesKey

// Counted returns how many series count against a quota. Those that have ended are free, so a rollout needs no room. But they could
// come back unasked until they retire, so all live series together may be only three times the quota.
func Counted(s shardapi.Size) int64 { return max(s.Active, s.Live/3) }

// A Claim asks a tenant's home gateway for room.
type Claim struct {
	Tenant tenant.ID `json:"tenant"`
	Quota  int64     `json:"quota"`
	// New says that the series are known not to be live. Otherwise they get in only if there is ample room for all.
	New  bool  `json:"new"`
	Keys []Key `json:"-"`
}

// Cluster is what Series needs.
type Cluster interface {
	// Count returns how many series count against a tenant's quota, and which of some keys need no more of it.
	Count(ctx context.Context, id tenant.ID, keys []Key) (series int64, live []Key, _ error)
	// Live is Count without the first result.
	Live(ctx context.Context, id tenant.ID, keys []Key) ([]Key, error)
	// AskHome passes a claim to Series.Judge of the tenant's home gateway.
	AskHome(context.Context, Claim) (refused []Key, _ error)
}

// Series keeps tenants to their quotas of series. It is safe for concurrent use.
type Series struct {
	Cluster Cluster

	ledgers  sync.Map // *ledger by tenant.ID
	failedAt sync.Map // time.Time by tenant.ID
}

// Refuse returns those of some series that are not live, and for which a tenant's quota has no room. After an error it refuses none.
func (s *Series) Refuse(id tenant.ID, quota int64, keys []Key) (map[Key]bool, error) {
	if at, failed := s.failedAt.Load(id); failed && time.Since(at.(time.Time)) < retryAfter {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	refused, err := s.refuse(ctx, Claim{Tenant: id, Quota: quota, Keys: keys})
	if err != nil {
		s.failedAt.Store(id, time.Now())
		return nil, err
	}
	return setOf(refused), nil
}

func (s *Series) refuse(ctx context.Context, c Claim) ([]Key, error) {
	doubtful, err := s.Cluster.AskHome(ctx, c)
	if err != nil || len(doubtful) == 0 {
		return nil, err
	}
	live, err := s.Cluster.Live(ctx, c.Tenant, doubtful)
	if err != nil {
		return nil, err
	}
	isLive := setOf(live)
	c.Keys = slices.DeleteFunc(doubtful, func(k Key) bool { return isLive[k] })
	c.New = true
	if len(c.Keys) == 0 {
		return nil, nil
	}
	return s.Cluster.AskHome(ctx, c)
}

func setOf(keys []Key) map[Key]bool {
	set := make(map[Key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return set
}

// A ledger is the series of one tenant: counted + len(uncounted). That is too high only by series that have ended since the count,
// whose writes have failed, or that were admitted without being known to be new. A count comes before any refusal, and removes those.
type ledger struct {
	turn chan struct{} // held by one claim

	term      uint64 // for which it counted
	counted   int64
	countedAt time.Time
	took      time.Duration
	uncounted map[Key]time.Time // when each was admitted
	guessed   bool              // some of those may be in counted too
	// landed is the admitted series that a recent count has found. A claim may have looked for them just before they were live.
	landed map[Key]time.Time
	// replicas has, for the series in uncounted and landed, the first few that came. Those need no room of their own.
	replicas map[Key][]string
}

// Judge admits what fits of a claim, and returns the rest. term must change whenever another gateway may have been the home.
func (s *Series) Judge(ctx context.Context, c Claim, term uint64) (refused []Key, _ error) {
	stored, _ := s.ledgers.LoadOrStore(c.Tenant, &ledger{turn: make(chan struct{}, 1), replicas: map[Key][]string{}})
	l := stored.(*ledger)
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l.needsCount(c, term) {
		if err := l.count(ctx, s.Cluster, c.Tenant); err != nil {
			return nil, err
		}
		l.term = term
	}
	return l.admit(c), nil
}

// unknown returns the keys that the ledger has not admitted lately.
func (l *ledger) unknown(keys []Key) []Key {
	return slices.DeleteFunc(slices.Clone(keys), l.has)
}

// unitOf returns what a key counts as: its series, unless that has had its free replicas.
func (l *ledger) unitOf(k Key) Key {
	series := k
	series.Replica = ""
	if first := l.replicas[series]; len(first) < tenant.FreeReplicas || slices.Contains(first, k.Replica) {
		return series
	}
	return k
}

func (l *ledger) has(k Key) bool {
	k = l.unitOf(k)
	_, isUncounted := l.uncounted[k]
	_, hasLanded := l.landed[k]
	return isUncounted || hasLanded
}

func (l *ledger) room(quota int64) int64 { return quota - l.counted - int64(len(l.uncounted)) }

func (l *ledger) needsCount(c Claim, term uint64) bool {
	age := time.Since(l.countedAt)
	if l.term != term || age > maxCountAge {
		return true
	}
	mayRecount := age > max(leastRecount, recountCost*l.took)
	if len(l.uncounted) > maxUncounted && mayRecount {
		return true
	}
	wouldRefuse := c.New && int64(len(l.unknown(c.Keys))) > l.room(c.Quota)
	return wouldRefuse && (l.guessed || mayRecount)
}

func (l *ledger) count(ctx context.Context, cluster Cluster, id tenant.ID) error {
	began := time.Now()
	counted, live, err := cluster.Count(ctx, id, slices.Collect(maps.Keys(l.uncounted)))
	if err != nil {
		return err
	}
	uncounted, landed := map[Key]time.Time{}, map[Key]time.Time{}
	for k, at := range l.landed {
		if began.Sub(at) < inFlight {
			landed[k] = at
		}
	}
	isLive := setOf(live)
	for k, at := range l.uncounted {
		switch {
		case began.Sub(at) >= inFlight:
		case isLive[k]:
			landed[k] = at
		default:
			uncounted[k] = at
		}
	}
	l.counted = counted
	l.countedAt = began
	l.took = time.Since(began)
	l.uncounted = uncounted
	l.landed = landed
	l.guessed = false
	maps.DeleteFunc(l.replicas, func(series Key, _ []string) bool { return !l.has(series) })
	return nil
}

func (l *ledger) admit(c Claim) (refused []Key) {
	keys := l.unknown(c.Keys)
	// The last eighth is only for series that are known to be new, so that a tenant near its quota needs few counts.
	if !c.New && int64(len(keys)) > l.room(c.Quota)-c.Quota/8 {
		return slices.Clone(c.Keys)
	}
	l.guessed = l.guessed || (!c.New && len(keys) > 0)
	now := time.Now()
	for _, k := range c.Keys {
		unit := l.unitOf(k)
		if !l.has(k) && l.room(c.Quota) <= 0 {
			refused = append(refused, k)
			continue
		}
		if !l.has(k) {
			l.uncounted[unit] = now
		}
		if unit != k && !slices.Contains(l.replicas[unit], k.Replica) {
			l.replicas[unit] = append(l.replicas[unit], k.Replica)
		}
	}
	return refused
}
