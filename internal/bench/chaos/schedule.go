package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// schedule returns the named faults in order, or else n of them, dealt from shuffled decks of all.
func schedule(rng *rand.Rand, names []string, n int) ([]fault, error) {
	if len(names) > 0 {
		return named(names...)
	}
	return deal(rng, faults, n)[:max(n, 0)], nil
}

func named(names ...string) (chosen []fault, err error) {
	known := slices.Concat(faults(), floods(), ailments(), crossings(), []fault{widenFault, overlapFault()})
	for _, name := range names {
		i := slices.IndexFunc(known, func(f fault) bool { return f.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q", name)
		}
		chosen = append(chosen, known[i])
	}
	return chosen, nil
}

// deal shuffles whole decks, each in place, until it has at least n faults.
func deal(rng *rand.Rand, nextDeck func() []fault, n int) (dealt []fault) {
	for len(dealt) < n {
		deck := nextDeck()
		rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		dealt = append(dealt, deck...)
	}
	return dealt
}
