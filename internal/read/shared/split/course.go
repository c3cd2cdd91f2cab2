package split

import "harborline.example/tidemark/internal/plan/leaf"

// Course tells the planner how the times at which p is read move as a dashboard's range, root, slides forward. They are
// pinned by an @ with a fixed time, and otherwise slide. A subquery or a leaf of samples rounds its times to its own step,
// so Before and After give how far its grid may come to extend.
func (q *Query) Course(p *Part, root leaf.Grid) leaf.Course {
	at := p.at
	for s := p.scope; at == nil && s != nil; s = s.parent {
		at = s.at
	}
	// start() and end() have become numbers by now.
	slides := at == nil || (q.Contextual && (*at == q.times.Start || *at == q.times.End))
	c := leaf.Course{Pinned: !slides}
	read, _ := p.Grids(root)
	switch {
	case p.margins != nil:
		first, last := p.selected(root)
		c.Before, c.After = read.Start-min(first, last-read.Step), last+read.Step-read.End()
	case p.at == nil && p.scope != nil:
		from, to := p.scope.selected(root.Start, root.End())
		c.Before, c.After = read.Start-(from-p.offset), to-p.offset-read.End()
	}
	return c
}
