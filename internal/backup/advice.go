package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// mismatch is a source whose targets the cluster has only under other labels.
type mismatch struct {
	*sighting
	example match
	given   map[string]string // the values of --label that would give it the cluster's
}

// verdict fails if any source would count beside the cluster's series of its targets. The flags that the error advises
// change no other source.
func (c *labelCheck) verdict(all []*sighting) error {
	if tenants := sharingTenants(all); tenants != nil {
		return fault.Invalid("nothing was written: without %s, the tenants %q and %q would share series. Import each by itself, "+
			"as with --only %[1]s=%[2]s and a --tenant of its own", receiveTenantLabel, tenants[0], tenants[1])
	}
	mismatches := c.mismatches(all)
	if len(mismatches) == 0 || c.KeepLabels {
		return nil
	}
	first := mismatches[0]
	given, suitsAll := c.commonFlags(all, mismatches)
	advice := c.describeFlags(given)
	if !suitsAll {
		advice = fmt.Sprintf("import the blocks of each sender by themselves, since others need other labels. For these in %s, %s%s",
			first.block.folder, c.describeFlags(first.given), c.onlyFlags(first.block, all))
	}
	return fault.Invalid("nothing was written: the blocks have %s, and the cluster has %s. If both are from one sender, its history would count twice, "+
		"so %s. If not, give --keep-labels", first.example.sent, first.example.stored, advice)
}

// mismatches passes over the cluster's series that another source of the import accounts for, as when two Prometheus have one target.
func (c *labelCheck) mismatches(all []*sighting) (found []mismatch) {
	claimed := map[[2]string]bool{}
	for _, s := range all {
		for _, m := range s.exact {
			claimed[m.key()] = true
		}
	}
	for _, s := range all {
		others := slices.DeleteFunc(slices.Clone(s.others), func(m match) bool { return claimed[m.key()] })
		if len(others) > 0 {
			example := commonest(others)
			found = append(found, mismatch{s, example, c.mended(s.block, example)})
		}
	}
	return found
}

// commonest returns a match whose differences most targets share. Any Prometheus may have some of them, such as localhost:9090.
func commonest(matches []match) match {
	kind := func(m match) string { return fmt.Sprint(m.further, m.missing) }
	counts := map[string]int{}
	for _, m := range matches {
		counts[kind(m)]++
	}
	return slices.MaxFunc(matches, func(a, b match) int {
		return cmp.Or(cmp.Compare(counts[kind(a)], counts[kind(b)]), cmp.Compare(b.differences(), a.differences()))
	})
}

// mended returns the values of --label with which a series of b gets the labels that the cluster has.
func (c *labelCheck) mended(b Block, m match) map[string]string {
	given := map[string]string{}
	maps.Copy(given, c.given)
	for _, name := range m.missing {
		delete(given, name)
		if b.external(nil).Has(name) {
			given[name] = ""
		}
	}
	for _, l := range m.further {
		delete(given, l.Name)
		if !b.external(nil).Has(l.Name) {
			given[l.Name] = l.Value
		}
	}
	return given
}

// commonFlags returns values of --label that mend all mismatches, and whether they leave all other sources as they are.
func (c *labelCheck) commonFlags(all []*sighting, mismatches []mismatch) (given map[string]string, suitsAll bool) {
	given = map[string]string{}
	for _, m := range mismatches {
		maps.Copy(given, m.given)
	}
	result := func(s *sighting, given map[string]string) labels.Labels {
		return c.withoutReplica(s.block.external(given))
	}
	for _, s := range all {
		want := result(s, c.given)
		for _, m := range mismatches {
			// The cluster has nothing of a receiver that was removed long ago, but its blocks have the labels of the others.
			isSibling := !s.any() && s.block.folder == m.block.folder && labels.Equal(result(s, c.given), result(m.sighting, c.given))
			if m.sighting == s || isSibling {
				want = result(s, m.given)
			}
		}
		if !labels.Equal(want, result(s, given)) {
			return given, false
		}
	}
	return given, !c.mergesSenders(all, given)
}

// mergesSenders reports whether some values of --label would give the same labels to sources that differ in more than their replica.
// Only the advice depends on it, so any label with that word in its name counts, such as Receive's receive_replica.
func (c *labelCheck) mergesSenders(all []*sighting, given map[string]string) bool {
	sender := func(s *sighting, given map[string]string) string {
		external := c.withoutReplica(s.block.external(given)).Map()
		maps.DeleteFunc(external, func(name, _ string) bool { return strings.Contains(name, "replica") })
		return labels.FromMap(external).String()
	}
	former := map[string]string{}
	for _, s := range all {
		before, after := sender(s, c.given), sender(s, given)
		if other, isTaken := former[after]; isTaken && other != before {
			return true
		}
		former[after] = before
	}
	return false
}

// sharingTenants returns two tenants of Thanos Receive that would write the same series of the cluster, or nil.
func sharingTenants(all []*sighting) []string {
	owners := map[[2]string]string{}
	for _, s := range all {
		tenant := s.block.Thanos.Labels[receiveTenantLabel]
		if tenant == "" {
			continue
		}
		for _, m := range s.exact {
			if owner := owners[m.key()]; owner != "" && owner != tenant {
				return []string{owner, tenant}
			}
			owners[m.key()] = tenant
		}
	}
	return nil
}

// describeFlags says how to change the command so that --label has these values.
func (c *labelCheck) describeFlags(given map[string]string) string {
	var added, removed, steps []string
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if old, isGiven := c.given[name]; !isGiven || old != given[name] {
			added = append(added, "--label "+shellWord(name+"="+given[name]))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.given)) {
		if value, stays := given[name]; !stays || value != c.given[name] {
			removed = append(removed, name)
		}
	}
	if len(removed) > 0 {
		steps = append(steps, "leave out your --label for "+strings.Join(removed, " and "))
	}
	if len(added) > 0 {
		steps = append(steps, "give "+strings.Join(added, " "))
	}
	return strings.Join(steps, ", and ")
}

// onlyFlags selects the blocks of b's sender, with all its replicas.
func (c *labelCheck) onlyFlags(b Block, all []*sighting) (flags string) {
	own, differing := b.external(nil), map[string]bool{}
	for _, s := range all {
		other := s.block.external(nil)
		note := func(l labels.Label) {
			if own.Get(l.Name) != other.Get(l.Name) && !c.extra.NamesReplica(l.Name) {
				differing[l.Name] = true
			}
		}
		own.Range(note)
		other.Range(note)
	}
	for _, name := range slices.Sorted(maps.Keys(differing)) {
		flags += " --only " + shellWord(name+"="+own.Get(name))
	}
	if flags == "" {
		return ""
	}
	return " with" + flags
}

func shellWord(text string) string {
	if !strings.ContainsAny(text, " \t\"'$&;|<>()*?\\`") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
