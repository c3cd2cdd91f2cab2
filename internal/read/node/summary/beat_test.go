package summary

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// fleet is enough series on steady beats for a part to be eager.
type fleet struct {
	*history
	interval int64
}

func newFleet(t *testing.T, seed uint64, interval int64) fleet {
	f := fleet{&history{Rand: rand.New(rand.NewPCG(seed, 11)), world: newWorld(t, 1, Config{})}, interval}
	for i := range eagerSeries + 8 {
		lset := named("m", "pod", strconv.Itoa(i), "service", strconv.Itoa(i%5))
		f.sources = append(f.sources, &source{labels: lset, next: f.now() - 2*minute + f.Int64N(interval)})
	}
	return f
}

func (f fleet) scrape() {
	for _, s := range f.sources {
		for ; s.next+s.delay <= f.now(); s.next += f.interval + f.Int64N(40) - 20 {
			s.level += f.Float64()
			f.write(s.labels, s.next, s.level)
		}
	}
}

// breakBeat makes one source do what its beat did not foretell.
func (f fleet) breakBeat() {
	switch s := oracle.Pick(f.Rand, f.sources...); f.IntN(8) {
	case 0:
		f.write(s.labels, s.next-f.Int64N(f.interval), stale())
	case 1:
		f.write(s.labels, s.next-f.Int64N(3*f.interval), s.level)
	case 2:
		s.next += f.Int64N(2 * minute)
	case 3:
		s.delay = f.Int64N(40 * second)
	case 4:
		f.sweep(oracle.Pick(f.Rand, never, never, f.now()-minute+f.Int64N(3*second)))
	default:
		s.next -= f.Int64N(f.interval)
	}
}

func TestStepsThatAreSealedByTheBeatEqualPrometheus(t *testing.T) {
	for seed := range uint64(*seeds/4 + 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed, [...]int64{4 * second, 4 * second, 20 * second}[seed%3])
			l, quick := overTime("delta(_[1m])", minute, leaf.Sum), sumOf(true, "service")
			if f.IntN(2) == 0 {
				l, quick = overTime("abs(_)", lookback, leaf.Sum), sumOf(false)
			}
			window := plan.Window{Step: 15 * second, Span: 10 * minute}
			id, quickID := f.add(l, window), f.add(quick, window)
			f.scrape()
			f.settle()
			ahead := 0
			for range 120 {
				f.clock.Add(oracle.Pick(f.Rand, second, second, second, f.Int64N(10*second)))
				f.scrape()
				if f.IntN(4) > 0 {
					f.settle()
				}
				if f.IntN(2) == 0 {
					f.breakBeat()
					f.scrape()
				}
				ahead += f.sealedAhead(f.parts()[0])
				g := f.last(minute, 15*second)
				g.N++
				f.served(id, l, g)
				f.served(quickID, quick, g)
			}
			require.Greater(t, ahead, 100, "hardly any series was sealed ahead of its samples")
		})
	}
}

func TestAReadJustAfterAStepEvaluatesFewSteadyMembers(t *testing.T) {
	f := newFleet(t, 1, 4*second)
	l := overTime("delta(_[1m])", minute, leaf.Sum)
	id := f.add(l, plan.Window{Step: 15 * second, Span: 10 * minute})
	for i := range 90 {
		f.pass(second, second, f.scrape)
		a := f.read(id, l, f.last(minute, 15*second))
		require.True(t, a.whole())
		if i > 45 {
			const samplesInWindow = 15
			require.Less(t, a.cost.Samples/samplesInWindow, a.cost.Series/8, "second %d", i)
		}
	}
}

// sealedAhead counts the members whose watermark is after their newest sample.
func (f fleet) sealedAhead(p *part) (n int) {
	for _, pr := range p.store().Progress(nil, new(scratch).stripsOf(p.members.List)) {
		if p.members.List[pr.Index].Through > pr.Newest {
			n++
		}
	}
	return n
}
