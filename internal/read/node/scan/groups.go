package scan

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// grouper adds series to their groups in a table. Finding a group by labels is slow, so the store gives each selected series
// a class: series of one class agree on all the labels that the leaf needs, and class 0 means unknown. The grouper caches
// the group of each recent class, and reads labels only on a miss.
type grouper struct {
	table     *partial.Table
	leaf      *leaf.Leaf
	selection *store.Selection
	groups    int // that the table had after the last batch
	recent    [512]classGroup

	// lookedUp counts the labels that were needed since the last warm, for so many strips.
	lookedUp, strips int

	builder labels.ScratchBuilder
	group   labels.Labels // in builder's memory
	stored  [lane.Count]labels.Labels
}

// classGroup is a class whose kind the table has noted.
type classGroup struct {
	class uint32
	group int32 // or noGroup
}

// noGroup is for a series without values, which must not make a group. The table skips it.
const noGroup = -1

// begin comes before each batch. A table that has changed since the last may have dropped its groups.
func (g *grouper) begin(t *partial.Table, l *leaf.Leaf, selection *store.Selection) {
	if g.table != nil && (g.table != t || g.selection != selection || g.groups != t.Len()) {
		clear(g.recent[:])
	}
	g.table = t
	g.leaf = l
	g.selection = selection
}

func (g *grouper) end() { g.groups = g.table.Len() }

// warm fetches the classes of some strips, and their labels if those before mostly needed theirs, as under by (pod).
func (g *grouper) warm(p *store.Picked, from, to int) {
	p.WarmClasses(from, to)
	if 2*g.lookedUp > g.strips {
		p.WarmLabels(from, to)
	}
	g.lookedUp = 0
	g.strips = to - from
}

func (g *grouper) placeOf(class uint32) *classGroup { return &g.recent[class*0x9e3779b1>>23] }

// lookUp returns the group of a series by its labels, and remembers that for its class.
func (g *grouper) lookUp(class uint32, stored labels.Labels, empty bool) int32 {
	g.lookedUp++
	if g.leaf.DropName {
		g.table.NoteKind(partial.KindOf(stored))
	}
	group := int32(noGroup)
	if !empty {
		group = int32(g.find(stored))
	}
	if class != 0 {
		*g.placeOf(class) = classGroup{class, group}
	}
	return group
}

func (g *grouper) add(s *store.Series, steps *partial.Steps) {
	known := *g.placeOf(s.Class())
	if s.Class() == 0 || known.class != s.Class() || known.group == noGroup {
		known.group = g.lookUp(s.Class(), s.Labels(), steps.Empty())
	}
	if known.group != noGroup {
		g.table.Add(int(known.group), s.Labels(), steps)
	}
}

// addRows is add for some lanes.
func (g *grouper) addRows(classes *[lane.Count]uint32, rows *partial.Rows, labelsOf func(l int) labels.Labels) {
	var (
		groups      [lane.Count]int32
		stored      labels.Labels
		storedClass uint32
	)
	needsSeries := partial.NeedsSeries(g.leaf)
	for m := rows.Mask; m != 0; m &= m - 1 {
		l := m.First()
		class := classes[l]
		known := *g.placeOf(class)
		isKnown := class != 0 && known.class == class
		if isKnown && known.group == noGroup {
			isKnown = rows.Empty(l)
		}
		if needsSeries || !isKnown {
			if class == 0 || class != storedClass {
				stored = labelsOf(l)
				storedClass = class
			}
			g.stored[l] = stored
		}
		if !isKnown {
			known.group = g.lookUp(class, g.stored[l], rows.Empty(l))
		}
		groups[l] = known.group
	}
	g.table.AddRows(&groups, &g.stored, rows)
}

// find is t.Group(l.GroupLabels(stored)), but allocates labels only for a new group.
func (g *grouper) find(stored labels.Labels) int {
	t, l := g.table, g.leaf
	if l.Op.PerSeries() || stored.IsEmpty() {
		return t.Group(l.SeriesLabels(stored))
	}
	g.builder.Reset()
	if l.Without {
		stored.Range(func(lb labels.Label) {
			if l.GroupsBy(lb.Name) {
				g.builder.Add(lb.Name, lb.Value)
			}
		})
	} else {
		for _, name := range l.Grouping {
			if value := stored.Get(name); value != "" && l.GroupsBy(name) {
				g.builder.Add(name, value)
			}
		}
	}
	g.builder.Overwrite(&g.group)
	if i, ok := t.Find(g.group); ok {
		return i
	}
	return t.Group(g.group.Copy())
}
