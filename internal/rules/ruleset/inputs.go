package ruleset

// The series that alerting rules write.
const (
	AlertsMetric   = "ALERTS"
	ForStateMetric = "ALERTS_FOR_STATE"
)

// Input is some rules that another must wait for. Rules is never empty. It is a prefix of a list that many inputs may share,
// so n rules that all read each other take memory for n, and not for n² pairs.
type Input struct {
	Rules []*Rule
	Kind  InputKind
}

// ListID identifies the list that an Input's rules are a prefix of.
type ListID **Rule

// List lets a caller go through a shared list once, and not once for each input.
func (in Input) List() ListID { return &in.Rules[0] }

func appendInput(inputs []Input, rules []*Rule, kind InputKind) []Input {
	if len(rules) == 0 {
		return inputs
	}
	return append(inputs, Input{rules, kind})
}

// InputKind says why one rule waits for another.
type InputKind int

const (
	// Earlier is read by the waiting rule, and stands before it in the group. Its result of the same evaluation counts.
	Earlier InputKind = iota
	// Later is read by the waiting rule, and is that rule or stands after it. Its previous result counts.
	Later
	// Reader has the waiting rule as a Later input, so it must read before the next result is written.
	Reader
	// Foreign is read by the waiting rule, and is in another group. The results that Prometheus would have by then count.
	Foreign
)

// Allows returns the latest time that a rule of some group may evaluate, if a source of this kind is done up to some time.
//
// A Foreign source must have stored each sample up to the time that the reader's query is for. A written offset that is longer
// than the reader's hides the newest of those, as in Prometheus, so the reader does not wait for them. See Rule.ViewAt.
// visibleOffset is the reader's Rule.VisibleOffset.
func (k InputKind) Allows(reader *Group, visibleOffset int64, source *Group, done int64) int64 {
	next := source.Grid.After(done)
	switch k {
	case Later:
		return next
	case Foreign:
		hidden := max(source.WrittenOffset()-visibleOffset, 0)
		return next - source.Offset + hidden + reader.Offset - 1
	default:
		return next - 1
	}
}

// linkRules finds the inputs within the group.
func (g *Group) linkRules() {
	index := NewIndex([]*Group{g})
	var selections []*selection
	readers := map[*selection][]*Rule{}
	for i, r := range g.Rules {
		for _, s := range index.selections(r, true) {
			r.local = appendInput(r.local, index.before(s.rules, i), Earlier)
			r.local = appendInput(r.local, index.from(s, i), Later)
			if readers[s] == nil {
				selections = append(selections, s)
			}
			readers[s] = append(readers[s], r)
		}
	}
	for _, s := range selections {
		for _, source := range s.rules {
			source.local = appendInput(source.local, index.before(readers[s], source.position), Reader)
		}
	}
}

// assignStages puts each rule in the first stage that follows its inputs from the same evaluation.
func (g *Group) assignStages() {
	type prefix struct{ length, nextStage int }
	seen := map[ListID]prefix{}
	byMetric := map[string]int{}
	for _, r := range g.Rules {
		stage := byMetric[r.Name] // An earlier namesake must write first.
		for _, in := range r.local {
			if in.Kind == Later {
				continue
			}
			next := seen[in.List()].nextStage
			for _, source := range in.Rules[seen[in.List()].length:] {
				next = max(next, source.Stage+1)
			}
			seen[in.List()] = prefix{len(in.Rules), next}
			stage = max(stage, next)
		}
		r.Stage = stage
		if !r.Alerting {
			byMetric[r.Name] = stage
		}
		if stage == len(g.Stages) {
			g.Stages = append(g.Stages, nil)
		}
		g.Stages[stage] = append(g.Stages[stage], r)
	}
}
