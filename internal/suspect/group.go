// Package suspect describes the series that may have had a second OTLP writer. A shard keeps them in a Table, a read's
// reply has a List of those that its selector may match, and the gateway words the warning.
//
// A description may be wider than the truth, but never narrower: a selector that matches a suspect series matches its Group.
package suspect

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/wire"
)

const (
	// maxValues is how many values of one label a Group lists. Beyond that it stands for every value.
	maxValues = 16
	// maxNames is how many labels a union lists. Beyond that it is open.
	maxNames = 128
)

// Group describes some series by the values that each of their labels takes. It is in order of name, and immutable.
// An open one begins with the empty name, and allows any value in the labels that it does not list.
type Group []labelValues

type labelValues struct {
	name   string
	values []string // ascending, with "" if some series lacks the label; nil for any value
}

// GroupOf describes one series, and the series of the processes that are set apart from it.
func GroupOf(lset labels.Labels) Group {
	var g Group
	lset = labels.NewBuilder(lset).Set(placement.ProcessLabel, "any").Labels()
	lset.Range(func(l labels.Label) {
		if l.Name == placement.ProcessLabel {
			g = append(g, labelValues{name: l.Name})
		} else {
			g = append(g, labelValues{l.Name, []string{l.Value}})
		}
	})
	return g
}

// valuesOf returns nil if the label may have any value.
func (g Group) valuesOf(name string) []string {
	i, found := slices.BinarySearchFunc(g, name, func(l labelValues, name string) int { return strings.Compare(l.name, name) })
	switch {
	case found:
		return g[i].values
	case g.isOpen():
		return nil
	}
	return []string{""}
}

func (g Group) isOpen() bool { return len(g) > 0 && g[0].name == "" }

// MayMatch reports whether a selector may match a series of g.
func (g Group) MayMatch(selector []*labels.Matcher) bool {
	for _, m := range selector {
		values := g.valuesOf(m.Name)
		if values != nil && !slices.ContainsFunc(values, m.Matches) {
			return false
		}
	}
	return true
}

// allMatch reports whether a selector is sure to match every series of g.
func (g Group) allMatch(selector []*labels.Matcher) bool {
	for _, m := range selector {
		values := g.valuesOf(m.Name)
		if values == nil || slices.ContainsFunc(values, func(v string) bool { return !m.Matches(v) }) {
			return false
		}
	}
	return true
}

// has reports whether g describes a series.
func (g Group) has(lset labels.Labels) bool {
	present := 0
	for _, l := range g {
		value := lset.Get(l.name)
		if l.values != nil && !slices.Contains(l.values, value) {
			return false
		}
		if value != "" {
			present++
		}
	}
	return g.isOpen() || present == lset.Len()
}

// union describes the series of both groups.
func (g Group) union(other Group) Group {
	var names []string
	for _, l := range slices.Concat(g, other) {
		names = append(names, l.name)
	}
	var both Group
	for _, name := range sortedSet(names) {
		these, those := g.valuesOf(name), other.valuesOf(name)
		values := sortedSet(slices.Concat(these, those))
		if these == nil || those == nil || len(values) > maxValues {
			values = nil
		}
		both = append(both, labelValues{name, values})
	}
	if len(both) > maxNames || both.isOpen() {
		return both.opened()
	}
	return both
}

// opened returns an open group that lists only the sender, and the labels that all of g's series have.
func (g Group) opened() Group {
	names := []string{model.JobLabel, model.InstanceLabel}
	for _, l := range g {
		if l.values != nil && l.values[0] != "" {
			names = append(names, l.name)
		}
	}
	open := Group{{}}
	for _, name := range sortedSet(names) {
		open = append(open, labelValues{name, g.valuesOf(name)})
	}
	return open
}

// common returns g with only the values that all its series share.
func (g Group) common() Group {
	g = slices.Clone(g)
	for i := range g {
		if len(g[i].values) > 1 {
			g[i].values = nil
		}
	}
	return g
}

func sortedSet(list []string) []string {
	slices.Sort(list)
	return slices.Compact(list)
}

func (g Group) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(g)))
	for _, l := range g {
		dst = wire.AppendString(dst, l.name)
		dst = wire.AppendStrings(dst, l.values)
	}
	return dst
}

func readGroup(r *wire.Reader) (g Group) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l := labelValues{name: r.String()}
		if values := r.Strings(); len(values) > 0 {
			l.values = values
		}
		g = append(g, l)
	}
	return g
}
