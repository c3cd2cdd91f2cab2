package partial

import "slices"

// Notes that are not annotations. Finish acts on them.
const (
	noteCollision = "collision" // two series had the same output labels
	noteIgnored   = "ignored"   // a histogram was left out; the text names the op that finishes
)

// note is a text raised at the steps in [lo, hi).
type note struct {
	text   string
	lo, hi int
}

// notes is a list in which ranges with the same text neither touch nor overlap.
type notes []note

func (ns *notes) add(text string, lo, hi int) {
	for i := len(*ns) - 1; i >= 0; i-- {
		n := (*ns)[i]
		if n.lo > hi || n.hi < lo || n.text != text {
			continue
		}
		if n.lo <= lo && hi <= n.hi {
			return
		}
		lo, hi = min(lo, n.lo), max(hi, n.hi)
		*ns = slices.Delete(*ns, i, i+1)
	}
	*ns = append(*ns, note{text, lo, hi})
}

func (ns *notes) fold(o overlap, src notes) {
	for _, n := range src {
		switch at := o.clip(n.lo, n.hi); {
		case at.n == 0:
		case at.stride.dst == 1:
			ns.add(n.text, at.dst, at.dst+at.n)
		default:
			for k := range at.n {
				ns.add(n.text, at.dstAt(k), at.dstAt(k)+1)
			}
		}
	}
}

func (ns *notes) clear(lo, hi int) {
	var kept notes
	for _, n := range *ns {
		if n.lo < lo {
			kept = append(kept, note{n.text, n.lo, min(n.hi, lo)})
		}
		if n.hi > hi {
			kept = append(kept, note{n.text, max(n.lo, hi), n.hi})
		}
	}
	*ns = kept
}

// listTexts appends to texts those of ns that it lacks.
func (ns notes) listTexts(texts []string) []string {
	for _, n := range ns {
		if !slices.Contains(texts, n.text) {
			texts = append(texts, n.text)
		}
	}
	return texts
}
