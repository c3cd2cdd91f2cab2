package clock

import (
	"time"

	"harborline.example/tidemark/internal/fault"
)

// Present returns the time for a query that names none. senders is the present by the freshest write, or the zero time.
//
// If the machine's clock and the nodes' differ, the senders decide. With no word from them the nodes are right, unless that takes
// as many wrong machines as the opposite does. In doubt it returns the nodes' time and an error: `up == 0` is empty at a wrong time.
func (k *Keeper) Present(own, senders func() time.Time) (time.Time, error) {
	agreed := k.Correct(own)
	mine := own()
	apart := mine.Sub(agreed).Abs()
	if apart < leastError {
		return agreed, nil
	}
	sent := senders()
	misfitOfNodes, misfitOfMine := misfit(agreed, sent), misfit(mine, sent)
	switch {
	case misfitOfNodes <= min(misfitOfMine, agreesWithin):
		return agreed, nil
	case misfitOfMine <= agreesWithin:
		// A backlog passes through the time of a clock that is far behind, so the senders cannot vouch for such a clock.
		if apart <= agreesWithin {
			return mine, nil
		}
	default:
		seconding, opposing := k.witnessesOf(mine)
		if seconding == 0 && (opposing > 1 || apart <= agreesWithin) {
			return agreed, nil
		}
	}
	return agreed, fault.Refused("this gateway's clock and most nodes' are %v apart, and no recent write shows that the nodes are right; "+
		"set the clocks right, or give the query a time", apart.Round(time.Second))
}

// misfit is how badly a time suits the senders'. Their samples come late, so a time before theirs is much the less likely.
func misfit(t, senders time.Time) time.Duration {
	const earlyWeighs = 4
	if t.Before(senders) {
		return earlyWeighs * min(senders.Sub(t), agreesWithin)
	}
	return t.Sub(senders)
}

// witnessesOf counts the other machines whose nodes last showed about what this one shows now, and those whose nodes did not.
func (k *Keeper) witnessesOf(mine time.Time) (seconding, opposing int) {
	h := k.heard.Load()
	if h == nil {
		return 0, 0
	}
	counted := map[string]bool{k.Machine: true}
	for _, r := range h.readings {
		if r.Time.IsZero() || counted[machine(r.Node)] {
			continue
		}
		counted[machine(r.Node)] = true
		if r.Time.Add(time.Since(h.at)).Sub(mine).Abs() < leastError/2 {
			seconding++
		} else {
			opposing++
		}
	}
	return seconding, opposing
}
