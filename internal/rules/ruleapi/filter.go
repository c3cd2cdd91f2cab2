package ruleapi

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// filter is the parameters of /api/v1/rules. An empty list keeps everything.
type filter struct {
	names, groups, files []string
	selectors            [][]*labels.Matcher // of a rule's own labels
	kind                 string              // alert, record or empty
	excludeAlerts        bool
	groupLimit           int // -1 for none
	token                string
}

func invalid(param, why string) error { return fault.Invalid("invalid parameter %q: %s", param, why) }

func parseFilter(s *api.Server, form url.Values) (f filter, err error) {
	f = filter{
		names: form["rule_name[]"], groups: form["rule_group[]"], files: form["file[]"],
		kind: strings.ToLower(form.Get("type")), groupLimit: -1, token: form.Get("group_next_token"),
	}
	if f.selectors, err = s.Selectors(form); err != nil {
		return f, err
	}
	if !slices.Contains([]string{"", "alert", "record"}, f.kind) {
		return f, invalid("type", "it must be alert or record")
	}
	if f.excludeAlerts, err = strconv.ParseBool(cmp.Or(strings.ToLower(form.Get("exclude_alerts")), "false")); err != nil {
		return f, invalid("exclude_alerts", "it must be true or false")
	}
	if text := form.Get("group_limit"); text != "" {
		if f.groupLimit, err = strconv.Atoi(text); err != nil || f.groupLimit <= 0 {
			return f, invalid("group_limit", "it must be a number greater than 0")
		}
	} else if f.token != "" {
		return f, invalid("group_next_token", "it needs group_limit")
	}
	return f, nil
}

func (f filter) keeps(r *ruleset.Rule) bool {
	allows := func(list []string, name string) bool { return len(list) == 0 || slices.Contains(list, name) }
	if !allows(f.names, r.Name) || !allows(f.groups, r.Group.Key.Name) || !allows(f.files, r.Group.Key.Namespace.Name) {
		return false
	}
	if f.kind != "" && r.Alerting != (f.kind == "alert") {
		return false
	}
	selects := func(matchers []*labels.Matcher) bool { return labels.Selector(matchers).Matches(r.Labels) }
	return len(f.selectors) == 0 || slices.ContainsFunc(f.selectors, selects)
}

func tokenOf(g ruler.GroupStatus) string { return strconv.FormatUint(g.Hash, 16) }

// fromToken leaves out the groups of earlier pages.
func (f filter) fromToken(all []ruler.GroupStatus) ([]ruler.GroupStatus, error) {
	if f.token == "" {
		return all, nil
	}
	i := slices.IndexFunc(all, func(g ruler.GroupStatus) bool { return tokenOf(g) == f.token })
	if i < 0 {
		return nil, invalid("group_next_token", "it names no group; were the groups changed?")
	}
	return all[i:], nil
}
