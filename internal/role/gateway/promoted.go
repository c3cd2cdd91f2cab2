package gateway

import (
	"context"
	"encoding/json"
	"net/http"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/promote"
)

var (
	errPromotedStale = fault.Refused("this gateway was cut off, and may have missed a change of the promoted attributes; retry shortly")
	errPromotedClock = fault.Refused("the cluster has not yet agreed on the time, from which a change of the promoted attributes counts; retry shortly")
)

// promoted is an otlp.Promotions. With an old schedule, a gateway would write to series that the other gateways have ended.
func (q *quotas) promoted(ctx context.Context, id tenant.ID) (promote.Schedule, error) {
	if err := q.await(ctx); err != nil {
		return nil, err
	}
	if !q.freshen(ctx) {
		return nil, errPromotedStale
	}
	stored := q.settings().stored
	return stored[id].Promoted.Or(stored[limit.Defaults].Promoted), nil
}

// promotionOf returns the edit that a request's form, which must have been parsed, makes to the promoted attributes.
func (t *tenants) promotionOf(r *http.Request) (settingsChange, error) {
	isAll := r.FormValue("promote_all") == "true"
	hasNames, isRestore := r.Form.Has("promote"), r.Form.Has("promoted_attributes")
	switch {
	case isAll && hasNames:
		return nil, fault.Invalid("promote either a list of resource attributes or all of them, not both")
	case !isAll && r.Form.Has("ignore"):
		return nil, fault.Invalid("resource attributes can be ignored only if all others are promoted")
	case !isAll && !hasNames && !isRestore:
		return func(*limit.Settings, int) error { return nil }, nil
	case t.agent.Map().Level() < level.Grown: // A gateway of 0.5.0 would go on writing the old series.
		return nil, fault.Invalid("promoted resource attributes need `tidemark upgrade finalize` first")
	case isRestore:
		return restorePromoted(r.FormValue("promoted_attributes"))
	}
	rule, err := promote.NewRule(isAll, r.FormValue("promote")+r.FormValue("ignore"))
	if err != nil {
		return nil, err
	}
	if !t.clock.Known(r.Context()) {
		return nil, errPromotedClock
	}
	return func(s *limit.Settings, storedBytes int) (err error) {
		if storedBytes > maxSettingsBytes && !rule.IsEmpty() {
			return fault.Invalid("all tenants' settings have %d MiB: remove some drop rules or blocked queries first", maxSettingsBytes>>20)
		}
		s.Promoted, err = s.Promoted.With(rule, t.clock.Now(), t.agent.Map().Floor)
		return err
	}, nil
}

// restorePromoted keeps the times of a backup's changes, so that senders carry on the restored series.
func restorePromoted(text string) (settingsChange, error) {
	var saved promote.Schedule
	if err := json.Unmarshal([]byte(text), &saved); err != nil {
		return nil, fault.Invalid("promoted_attributes: %w", err)
	}
	return func(s *limit.Settings, _ int) error {
		if len(s.Promoted) == 0 {
			s.Promoted = saved
		}
		return nil
	}, saved.Check()
}
