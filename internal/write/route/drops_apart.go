package route

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/tenant/drop"
)

// A drop rule matches an OTLP series by the labels under which it would be stored. If a rule names the label of a process that is
// set apart, those are known only once a shard has judged the point's lead.

// splitRules are the rules of a series that is dropped only if it is set apart, or only if it is not. The other one is nil.
type splitRules struct{ here, apart *drop.Rule }

func (s splitRules) of(apart bool) *drop.Rule {
	if apart {
		return s.apart
	}
	return s.here
}

func namesProcess(rule *drop.Rule) bool {
	return slices.ContainsFunc(rule.Matchers, func(m *labels.Matcher) bool { return m.Name == placement.ProcessLabel })
}

// matchClaims has each point led by a series that is stored. It leaves in matched only the rules that hold wherever the point goes.
func (r *Request) matchClaims(matched []*drop.Rule, ruleIfApart func(token uint32) *drop.Rule) error {
	c := &r.claims
	var demoted map[uint32]bool
	for i, rule := range matched {
		if rule != nil {
			demoted = withEntry(demoted, r.series[i].token, true)
		}
	}
	if demoted != nil {
		c.body.Demote(demoted)
	}
	if !slices.ContainsFunc(r.drops.All, namesProcess) {
		return nil
	}
	for i, s := range r.series {
		if !c.maySetApart(s.token) {
			continue
		}
		if ifApart := ruleIfApart(s.token); ifApart != nil {
			if !demoted[s.token] {
				c.splits = withEntry(c.splits, s.token, splitRules{apart: ifApart})
			}
			continue
		}
		if !demoted[s.token] {
			continue
		}
		if demoted[c.body.Lead(s.token)] { // To judge the lead, a shard would have to store it.
			wasApart, err := c.body.WasApart(s.token)
			if err != nil {
				return err
			}
			if !wasApart {
				continue
			}
			c.wasApart = withEntry(c.wasApart, s.token, true)
		}
		c.splits = withEntry(c.splits, s.token, splitRules{here: matched[i]})
		matched[i] = nil
	}
	return nil
}

// keepApart sets apart the series that no shard will judge, and that were so before.
func (r *Request) keepApart() {
	if r.claims.wasApart == nil {
		return
	}
	for i := range r.series {
		if s := &r.series[i]; r.claims.wasApart[s.token] {
			r.setApart(s)
		}
	}
}

// dropPlaced reports whether a rule matches a series whose labels are final now. It counts the sample, which must not be sent.
func (r *Request) dropPlaced(s *series) bool {
	rule := r.claims.splits[s.token].of(s.apart)
	if rule == nil {
		return false
	}
	rule.Count(1, r.w.cfg.Now())
	s.unsent = true
	s.ref = noRef
	return true
}
