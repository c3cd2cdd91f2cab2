package api

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// maxSelectors bounds the match[] parameters of one look-up.
const maxSelectors = 500

// lookup reads what the look-ups share. It returns an error in match[] apart,
// because Prometheus words that by route.
func (s *Server) lookup(p *params) (l engine.Lookup, matchErr error) {
	l, err := s.lookupOfAny(p)
	if err != nil {
		return l, err
	}
	for _, ms := range l.Matchers {
		if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return m != nil && !m.Matches("") }) {
			return l, errors.New("match[] must contain at least one non-empty matcher")
		}
	}
	return l, nil
}

// lookupOfAny is lookup, but takes a selector that may match all series, such as {job=~".*"}.
func (s *Server) lookupOfAny(p *params) (l engine.Lookup, matchErr error) {
	l = engine.Lookup{Limit: p.limit(), Start: p.timeOr("start", -maxTime), End: p.timeOr("end", maxTime)}
	texts := p.r.Form["match[]"]
	if len(texts) > maxSelectors {
		return l, fault.Invalid("more than %d selectors", maxSelectors)
	}
	var patterns pattern.Tally
	for _, text := range texts {
		if err := checkLength(text); err != nil {
			return l, err
		}
		ms, err := patterns.ParseSelector(s.parser, text)
		if err != nil {
			return l, err
		}
		l.Matchers = append(l.Matchers, ms)
	}
	return l, nil
}

// lookupOfReplicas is lookup for a route that takes dedup=false.
func (s *Server) lookupOfReplicas(p *params) (l engine.Lookup, matchErr error) {
	l, matchErr = s.lookup(p)
	if !p.everyReplica() {
		return l, matchErr
	}
	if len(l.Matchers) == 0 {
		l.Matchers = append(l.Matchers, nil)
	}
	for i := range l.Matchers {
		l.Matchers[i] = append(l.Matchers[i], batch.EveryReplica())
	}
	return l, matchErr
}

func (s *Server) series(ctx context.Context, w http.ResponseWriter, p *params) error {
	if len(p.r.Form["match[]"]) == 0 {
		return fault.Invalid("no match[] parameter provided")
	}
	l, err := s.lookupOfReplicas(p)
	p.check("match[]", err)
	if p.err != nil {
		return p.err
	}
	list, err := s.cfg.Engine.Series(ctx, l)
	if err != nil {
		return err
	}
	out := s.succeed(w, p.r)
	endList(out, list, l.Limit, s.cfg.Engine.LookupWarnings(l), out.LabelSets)
	return nil
}

func (s *Server) labelNames(ctx context.Context, w http.ResponseWriter, p *params) error {
	return s.names(w, p, func(l engine.Lookup) ([]string, error) { return s.cfg.Engine.LabelNames(ctx, l) })
}

func (s *Server) labelValues(ctx context.Context, w http.ResponseWriter, p *params) error {
	name := p.r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !model.UTF8Validation.IsValidLabelName(name) {
		return fault.Invalid("invalid label name: %q", name)
	}
	return s.names(w, p, func(l engine.Lookup) ([]string, error) { return s.cfg.Engine.LabelValues(ctx, name, l) })
}

func (s *Server) names(w http.ResponseWriter, p *params, find func(engine.Lookup) ([]string, error)) error {
	l, err := s.lookupOfReplicas(p)
	if err != nil {
		p.fail(fault.Invalid("%w", err))
	}
	if p.err != nil {
		return p.err
	}
	list, err := find(l)
	if err != nil {
		return err
	}
	out := s.succeed(w, p.r)
	endList(out, list, l.Limit, s.cfg.Engine.LookupWarnings(l), out.Strings)
	return nil
}

func endList[T any](out *reply, list []T, limit int, warnings []string, encode func([]T)) {
	list, cut := truncate(list, limit)
	encode(list)
	if cut {
		warnings = append(warnings, truncated)
	}
	out.notes("warnings", warnings)
	out.end()
}

func (s *Server) metadata(ctx context.Context, w http.ResponseWriter, p *params) error {
	number := func(name string) int {
		text := p.get(name)
		if text == "" {
			return -1
		}
		n, err := strconv.Atoi(text)
		if err != nil {
			p.fail(fault.Invalid("%s must be a number", name))
		}
		return n
	}
	limit := number("limit")
	perMetric := number("limit_per_metric")
	if p.err != nil {
		return p.err
	}
	all, err := s.cfg.Engine.Metadata(ctx, p.get("metric"))
	if err != nil {
		return err
	}
	// Here, unlike everywhere else in Prometheus' API, a limit of 0 returns nothing.
	kept := map[string][]metadata.Metadata{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if len(kept) == limit {
			break
		}
		kept[name], _ = truncate(all[name], perMetric)
	}
	return s.sendData(w, p.r, kept)
}
