package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/route"
)

const (
	// admitTimeout bounds the wait that a quota adds to a write. It leaves time to stand in for a home that is silent for homeTimeout.
	admitTimeout, homeTimeout = 5 * time.Second, 1500 * time.Millisecond
	// backlogAge is the age from which a sample's sender counts as behind.
	backlogAge = 30 * time.Second
)

var claimMethod = rpc.Method{Name: "gateway.claim", Lane: rpc.Bulk} // limit.Claim and its keys; limit.Verdict and its keys

var errUndecided = errors.New("cannot tell now whether the tenant is at its quota")

func (q *quotas) serveClaim(ctx context.Context, c limit.Claim, body []byte) (limit.Verdict, []byte, error) {
	in := wire.NewReader(body)
	c.Keys = shardapi.ReadKeys(in)
	if err := in.Done(); err != nil {
		return limit.Verdict{}, nil, err
	}
	if q.mirror.Load() == nil { // It is still starting.
		return limit.Verdict{}, nil, errUndecided
	}
	_, term := q.homeOf(c.Tenant)
	verdict := q.series.Judge(ctx, c, term)
	if verdict.ForNow && !q.isMended() { // An asker of 0.4.0 would refuse new series for good.
		if c.New {
			return limit.Verdict{}, nil, errUndecided
		}
		verdict.ForNow = false
	}
	body = shardapi.AppendKeys(nil, verdict.Refused)
	if len(verdict.Watched) > 0 && q.isMended() {
		body = shardapi.AppendKeys(body, verdict.Watched)
	}
	return verdict, body, nil
}

func (q *quotas) isMended() bool {
	m := q.agent.Map()
	return m != nil && m.Level() >= level.Mended
}

func (q *quotas) SeriesQuota(id tenant.ID) int64 { return q.all()[id].Series }

// Refuse looks for each series on its present shard. A shard that a series has left tells of the move, and it then asks again.
func (q *quotas) Refuse(ctx context.Context, id tenant.ID, quota int64, series []route.Newcomer, how route.Asking) route.Admission {
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	claim := limit.Claim{Tenant: id, Quota: quota, Computed: !how.CanWait, Early: how.Early}
	if oldest, newest := timesOf(series); oldest <= newest {
		claim.Age = q.clock.Now().Sub(time.UnixMilli(oldest))
		claim.Newest = newest
		q.NoteSample(id, oldest)
	}
	for keys := q.keysOf(series); ; {
		claim.Keys = keys
		claim.Markers = onlyMarkers(series, keys)
		if how.CanWait && q.isMended() { // A rule's results come from no scrape.
			claim.TargetsOf = func(some []limit.Key) []tenant.Target { return targetsOf(series, among(keys, some)) }
		}
		verdict := q.series.Refuse(ctx, claim, q.lateTimes(series, keys))
		if len(verdict.Refused) == 0 {
			return route.Admission{AskAgain: among(keys, verdict.Watched)}
		}
		asked := keys
		if keys = q.keysOf(series); !slices.Equal(keys, asked) {
			continue
		}
		// The sender will drop what is refused for good, so that takes a quota which was read after its request came.
		verdict.ForNow = verdict.ForNow || !q.readCommitted(ctx)
		if latest := q.SeriesQuota(id); latest == 0 {
			return route.Admission{}
		} else if latest != claim.Quota {
			claim.Quota = latest
			continue
		}
		if !verdict.ForNow {
			q.refused.WithLabelValues(id.Name(q.defaultName()), "series").Add(float64(len(verdict.Refused)))
		}
		return route.Admission{Refused: among(keys, verdict.Refused), ForNow: verdict.ForNow, AskAgain: among(keys, verdict.Watched)}
	}
}

// timesOf returns an oldest time above the newest if the series have no samples.
func timesOf(series []route.Newcomer) (oldest, newest int64) {
	oldest, newest = math.MaxInt64, math.MinInt64
	for _, s := range series {
		oldest = min(oldest, s.First)
		newest = max(newest, s.Last)
	}
	return oldest, newest
}

// readCommitted reads the quotas anew, and reports whether they are known to have committed.
func (q *quotas) readCommitted(ctx context.Context) bool {
	registers := q.mirror.Load()
	err := registers.Sync(ctx)
	_, isNewest := registers.Committed(quotasKey)
	return err == nil && isNewest
}

func (q *quotas) keysOf(series []route.Newcomer) []limit.Key {
	keys := make([]limit.Key, len(series))
	for i, s := range series {
		lset := s.Labels
		keys[i].Shard = q.shards.ShardOf(lset)
		if lset.Has(batch.StreamLabel) { // A pair's streams are one series.
			lset = labels.NewBuilder(lset).Del(batch.StreamLabel).Labels()
		}
		keys[i].Hi, keys[i].Lo = wire.SeriesKey(lset)
	}
	return keys
}

// among reports for each key whether it is one of some. It returns nil if there are none.
func among(keys, some []limit.Key) []bool {
	if len(some) == 0 {
		return nil
	}
	set := limit.SetOf(some)
	found := make([]bool, len(keys))
	for i, k := range keys {
		found[i] = set[k]
	}
	return found
}

func onlyMarkers(series []route.Newcomer, keys []limit.Key) (found []limit.Key) {
	for i, s := range series {
		if !s.HasValue {
			found = append(found, keys[i])
		}
	}
	return found
}

// targetsOf returns the different targets of the chosen series. A stale marker begins none.
func targetsOf(series []route.Newcomer, chosen []bool) (targets []tenant.Target) {
	for i, isChosen := range chosen {
		if !isChosen || !series[i].HasValue {
			continue
		}
		if target, ok := tenant.TargetOf(series[i].Labels.Get); ok {
			targets = append(targets, target)
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// lateTimes returns the time of the first sample of each series that has no recent one.
func (q *quotas) lateTimes(series []route.Newcomer, keys []limit.Key) map[limit.Key]int64 {
	recent, late := q.clock.Now().Add(-backlogAge).UnixMilli(), map[limit.Key]int64{}
	for i, s := range series {
		if s.First <= s.Last && s.Last < recent {
			late[keys[i]] = s.First
		}
	}
	return late
}

// homeOf picks among the live gateways by rendezvous hash. term changes with them, and with the quotas.
func (q *quotas) homeOf(id tenant.ID) (home cluster.Member, term uint64) {
	home = q.process.Self
	m := q.agent.Map()
	if m == nil {
		return home, 0
	}
	var best uint64
	term = uint64(q.mirror.Load().Get(quotasKey).Version) // Nobody counts while a quota is lifted.
	for _, g := range m.WithRole(cluster.Gateway) {
		if !m.Live(g.ID) {
			continue
		}
		score := xxhash.Sum64String(string(g.ID) + "/" + string(id))
		term += score
		if score > best {
			home = g
			best = score
		}
	}
	return home, term
}

func (q *quotas) AskHome(ctx context.Context, c limit.Claim) limit.Verdict {
	home, term := q.homeOf(c.Tenant)
	if home.ID == q.process.Self.ID {
		return q.series.Judge(ctx, c, term)
	}
	verdict, err := q.callHome(ctx, home, c)
	if err != nil {
		// This gateway stands in, until the map says that the home is down. Others admit too, so its count serves for a second.
		return q.series.Judge(ctx, c, term+uint64(time.Now().Unix()))
	}
	return verdict
}

func (q *quotas) callHome(ctx context.Context, home cluster.Member, c limit.Claim) (limit.Verdict, error) {
	if !q.isMended() { // A home of 0.4.0 judges only the present.
		if c.At != 0 || c.OfMarkers || q.hasSeenBacklog(c.Tenant) {
			return limit.Verdict{}, errUndecided
		}
		c = limit.Claim{Tenant: c.Tenant, Quota: c.Quota, New: c.New, Keys: c.Keys}
	}
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	request := controlapi.Encode(c, shardapi.AppendKeys(nil, c.Keys))
	verdict, body, err := controlapi.Call[limit.Verdict](ctx, q.process.Pool, home.Address, claimMethod, request)
	if err != nil {
		return verdict, err
	}
	in := wire.NewReader(body)
	verdict.Refused = shardapi.ReadKeys(in)
	if in.Len() > 0 {
		verdict.Watched = shardapi.ReadKeys(in)
	}
	return verdict, in.Done()
}

func (q *quotas) Count(ctx context.Context, id tenant.ID, at int64, keys []limit.Key) (limit.Count, []limit.Key, error) {
	count, live, err := q.count(ctx, id, at, keys)
	if err != nil {
		q.process.Logger.Warn("cannot count a tenant's series, so new ones may have to wait", "tenant", id.Name(q.defaultName()), "err", err)
	}
	return count, live, err
}

func (q *quotas) count(ctx context.Context, id tenant.ID, at int64, keys []limit.Key) (limit.Count, []limit.Key, error) {
	if !q.isMended() {
		sizes, live, err := q.weigh(ctx, id.Scope(), shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes, Keys: keys})
		return q.untimedCount(id, at, totalOf(sizes)), live, err
	}
	sizes, live, err := q.weigh(ctx, id.Scope(), shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes, Start: at, Keys: keys})
	if err != nil {
		return limit.Count{}, nil, err
	}
	resident, _, err := q.weigh(ctx, id.Scope(), shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes, Start: shardapi.AnyTime})
	all := totalOf(resident)
	return limit.Count{Size: totalOf(sizes), Resident: all.Live, Behind: all.Active}, live, err
}

func (q *quotas) Audit(ctx context.Context, id tenant.ID, at int64, keys []limit.Key, thorough bool) (limit.Audit, error) {
	if !q.isMended() {
		return limit.Audit{Likely: math.MaxInt32}, nil // It proves nothing, and gives no room.
	}
	req := shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes, Start: at, Keys: keys, Audit: true, Thorough: thorough}
	sizes, proved, err := q.weigh(ctx, id.Scope(), req)
	total := totalOf(sizes)
	return limit.Audit{Proved: total.Active, Likely: total.Live, Keys: proved}, err
}

func (q *quotas) LikelyBeside(ctx context.Context, id tenant.ID, at int64, targets []tenant.Target) (likely int64, isNew bool, _ error) {
	req := shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes, Start: at, Audit: true, Targets: targets}
	replies, err := q.lookUp(ctx, id.Scope(), req, chargeNothing)
	scraped := map[tenant.Target]bool{}
	for _, reply := range replies {
		likely += totalOf(reply.Sizes).Live
		for _, target := range reply.Targets {
			scraped[target] = true
		}
	}
	return likely, len(scraped) < len(targets), err
}

func totalOf(sizes []shardapi.Size) (total shardapi.Size) {
	for _, size := range sizes {
		total.Add(size)
	}
	return total
}

func (q *quotas) Live(ctx context.Context, id tenant.ID, keys []limit.Key) ([]limit.Key, error) {
	_, live, err := q.weigh(ctx, id.Scope(), shardapi.LookupRequest{Kind: shardapi.LookupKeys, Keys: keys})
	return live, err
}

// weigh asks the shards about one tenant, or about tenant.All.
func (q *quotas) weigh(ctx context.Context, scope tenant.Scope, req shardapi.LookupRequest) ([]shardapi.Size, []limit.Key, error) {
	return q.weighCharging(ctx, scope, req, chargeNothing)
}

// chargeNothing is for replies that have a size for each tenant, and some of the request's keys or targets.
func chargeNothing(int) error { return nil }

// weighCharging is weigh for replies that may be large.
func (q *quotas) weighCharging(ctx context.Context, scope tenant.Scope, req shardapi.LookupRequest, charge func(bytes int) error,
) (sizes []shardapi.Size, live []limit.Key, _ error) {
	replies, err := q.lookUp(ctx, scope, req, charge)
	for _, reply := range replies {
		sizes = append(sizes, reply.Sizes...)
		live = append(live, reply.Keys...)
	}
	return shardapi.SumSizes(sizes), live, err
}

func (q *quotas) lookUp(ctx context.Context, scope tenant.Scope, req shardapi.LookupRequest, charge func(bytes int) error) ([]*shardapi.LookupResponse, error) {
	if _, _, err := q.shards.Cluster(ctx); err != nil {
		return nil, err
	}
	req.End = q.clock.Now().UnixMilli()
	req.Keys = slices.Clone(req.Keys)
	slices.SortFunc(req.Keys, func(a, b limit.Key) int { return cmp.Compare(a.Shard, b.Shard) })
	if scope != tenant.All {
		req.Matchers = [][]*labels.Matcher{{tenant.ID(scope).Boundary()}}
	}
	if req.Kind == shardapi.LookupKeys {
		for _, k := range req.Keys {
			req.Shards = append(req.Shards, k.Shard)
		}
		req.Shards = slices.Compact(req.Shards)
	}
	return q.shards.Lookup(ctx, req, charge)
}
