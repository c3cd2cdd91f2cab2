package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

// noteEvery is how often Config.NoteRead is told of a query that repeats.
const noteEvery = time.Hour

// RulesDashboard and a namespace are the Request.Dashboard of a rule that the cluster evaluates.
const RulesDashboard = "rules: "

type unnotedKey struct{}

// Unnoted returns a context of whose queries Config.NoteRead is not told.
func Unnoted(ctx context.Context) context.Context { return context.WithValue(ctx, unnotedKey{}, true) }

func (e *Engine) notes(ctx context.Context, scope tenant.Scope) bool {
	return e.cfg.NoteRead != nil && scope != tenant.All && ctx.Value(unnotedKey{}) == nil
}

func (e *Engine) noteRead(ctx context.Context, scope tenant.Scope, ms []*labels.Matcher, kept []string, keepsAll bool) {
	if e.notes(ctx, scope) {
		e.cfg.NoteRead(ms, kept, keepsAll)
	}
}

func (e *Engine) noteReads(ctx context.Context, q *query, req Request) {
	now := e.cfg.Now().UnixMilli()
	isDue := now-q.lastNoted.Load() >= noteEvery.Milliseconds()
	e.noteDashboard(q, req, isDue)
	if !isDue || !e.notes(ctx, req.scope) {
		return
	}
	q.lastNoted.Store(now)
	for _, part := range q.Parts {
		l := part.Leaf
		keepsAll := l.Op.PerSeries() || l.Without || l.Op == leaf.TopK || l.Op == leaf.BottomK
		e.cfg.NoteRead(l.Matchers, slices.Concat(l.Grouping, l.Of), keepsAll)
	}
}

// noteDashboard leaves out the cluster's own rules, whose texts say what they read.
func (e *Engine) noteDashboard(q *query, req Request, isDue bool) {
	isOwnRule := !req.Streamed && strings.HasPrefix(req.Dashboard, RulesDashboard)
	if e.cfg.NoteDashboard == nil || req.Dashboard == "" || isOwnRule || req.scope == tenant.All {
		return
	}
	hash := xxhash.Sum64String(req.Dashboard)
	if q.notedFor.Load() == hash && !isDue {
		return
	}
	q.notedFor.Store(hash)
	for _, part := range q.Parts {
		e.cfg.NoteDashboard(req.Dashboard, part.Leaf.Matchers)
	}
}

// noteLookup counts the look-ups that fill a dashboard's variables.
func (e *Engine) noteLookup(ctx context.Context, scope tenant.Scope, kind shardapi.LookupKind, name string, l Lookup) {
	if kind != shardapi.LookupLabelValues && kind != shardapi.LookupSeries {
		return
	}
	for _, ms := range l.Matchers {
		if name != model.MetricNameLabel {
			e.noteRead(ctx, scope, ms, []string{name}, kind == shardapi.LookupSeries)
		}
	}
}
