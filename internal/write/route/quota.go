package route

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/tenant"
)

// Quotas counts what tenants write. An operator's restore of all tenants is not counted.
type Quotas interface {
	// Spend counts the samples of a request. Those that the gateway has computed cannot be made to wait.
	Spend(id tenant.ID, samples int, canWait bool)
	// SeriesQuota returns 0 if a tenant has none.
	SeriesQuota(tenant.ID) int64
	// Refuse reports for each series whether it is new and does not fit in a quota. It returns nil if all fit.
	// forNow says that they may fit later.
	Refuse(id tenant.ID, quota int64, series []Newcomer, canWait bool) (refused []bool, forNow bool)
}

// A Newcomer is a series for which the gateway has no ref.
type Newcomer struct {
	Labels      labels.Labels // as stored
	First, Last int64         // the times of its oldest and newest samples in the request
}

var (
	errSeriesQuota = errors.New(ErrSeriesLimit.Error() + ": the tenant is at its quota")
	// errQuotaForNow asks the sender to try again.
	errQuotaForNow = errors.New(ErrSeriesLimit.Error() + " for now: the tenant may be at its quota")
)

func (r *Request) spend() {
	if id, err := r.scope.One(); err == nil && r.w.cfg.Quotas != nil {
		r.w.cfg.Quotas.Spend(id, len(r.floats)+len(r.histograms), r.canWait())
	}
}

func (r *Request) canWait() bool {
	_, isComputed := r.body.(computed)
	return !isComputed
}

// keepToQuota takes out those defines, from an index on, for which the tenant has no room.
// Loaded series never count against a quota, so they ask for none.
func (r *Request) keepToQuota(from int) {
	quotas, defines := r.w.cfg.Quotas, r.defines[from:]
	id, err := r.scope.One()
	if err != nil || quotas == nil || len(defines) == 0 || r.history {
		return
	}
	quota := quotas.SeriesQuota(id)
	if quota == 0 {
		return
	}
	refused, forNow := quotas.Refuse(id, quota, r.newcomers(defines), r.canWait())
	if refused == nil {
		return
	}
	isRefused := make([]bool, len(r.series))
	for i, d := range defines {
		if refused[i] {
			isRefused[d.series] = true
			r.size -= defineBytes(d.lset)
		}
	}
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool { return isRefused[d.series] })
	if r.endsOthers(isRefused) { // That makes room, so they ask again once it is stored.
		r.postpone(func(series uint32) bool { return isRefused[series] })
		return
	}
	for i := range r.series {
		r.series[i].bad = r.series[i].bad || isRefused[i]
	}
	if forNow {
		r.rejectBad("crowded", fmt.Errorf("%w of %d series", errQuotaForNow, quota))
	} else {
		r.rejectBad("series_quota", fmt.Errorf("%w of %d series", errSeriesQuota, quota))
	}
}

func (r *Request) newcomers(defines []define) []Newcomer {
	first := slices.Repeat([]int64{math.MaxInt64}, len(r.series))
	last := slices.Repeat([]int64{math.MinInt64}, len(r.series))
	for _, s := range r.floats {
		first[s.series], last[s.series] = min(first[s.series], s.t), max(last[s.series], s.t)
	}
	for _, s := range r.histograms {
		first[s.series], last[s.series] = min(first[s.series], s.t), max(last[s.series], s.t)
	}
	list := make([]Newcomer, len(defines))
	for i, d := range defines {
		list[i] = Newcomer{d.lset, first[d.series], last[d.series]}
	}
	return list
}

// endsOthers reports whether the next round has a stale marker for any but some series.
func (r *Request) endsOthers(except []bool) bool {
	return slices.ContainsFunc(r.floats, func(s floatSample) bool { return !except[s.series] && value.IsStaleNaN(s.v) }) ||
		slices.ContainsFunc(r.histograms, func(s histogramSample) bool { return !except[s.series] && s.isStale() })
}

func (s histogramSample) isStale() bool {
	if s.h != nil {
		return value.IsStaleNaN(s.h.Sum)
	}
	return value.IsStaleNaN(s.fh.Sum)
}
