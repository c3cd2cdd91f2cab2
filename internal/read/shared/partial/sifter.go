package partial

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// This file is a node's side of a Sieve (sieve.go). As a quantile's values are added to a table, a sifter samples them,
// counts them for a census, or tallies them. Sifted then stores the outcome as ordinary distributions, so the usual encoding
// and merging apply.

// A sifter applies a Sieve to the values that one group is given, as they come.
type sifter struct {
	round  sievePhase
	picker picker
	bands  []float64
	// A group with bands has one of these for each step.
	censuses []bandCounts
	tallies  []Tally
}

// Sift makes t apply s, if that is not nil. t must be empty, and holds its result only once Sifted has been called.
func (t *Table) Sift(s *Sieve) *Table {
	if s != nil {
		t.ensureExtra().sieve = s
	}
	return t
}

// siftGroup prepares a group that has just been opened.
func (t *Table) siftGroup(c *cells, group labels.Labels) {
	if t.extra == nil || t.extra.sieve == nil {
		return
	}
	s := &sifter{round: t.extra.sieve.round, picker: newPicker(), bands: t.extra.sieve.bandsOf(group)}
	switch {
	case s.bands != nil && s.round == censusRound:
		s.censuses = make([]bandCounts, t.grid.N)
	case s.bands != nil:
		s.tallies = make([]Tally, t.grid.N)
	case s.round == tallyRound:
		return
	}
	c.sifter = s
	c.objectBytes += capBytes(s.censuses) + capBytes(s.tallies)
}

// Sifted ends the work of t's Sieve, if it has one, and returns t.
func (t *Table) Sifted() *Table {
	if t.extra == nil || t.extra.sieve == nil {
		return t
	}
	t.extra.sieve = nil
	for _, g := range t.groups {
		c := g.open
		if c == nil || c.sifter == nil {
			continue
		}
		for step := range c.sifter.tallies {
			if tally := &c.sifter.tallies[step]; tally.Count() > 0 {
				tally.moveTo(c.objectAt(leaf.Quantile, step).(*distribution), bandAt(c.sifter.bands, step))
			}
		}
		for step := range c.sifter.censuses {
			if counts := &c.sifter.censuses[step]; *counts != (bandCounts{}) {
				c.objectAt(leaf.Quantile, step).(*distribution).census = counts
			}
		}
		c.sifter = nil
	}
	return t
}

// sift is addToDistributions for a group that has a sifter.
func (c *cells) sift(l *leaf.Leaf, o overlap, v span[float64]) {
	s := c.sifter
	o = o.clip(v.lo, v.hi(1))
	switch {
	case s.round == sampleRound:
		s.picker.each(1, func(int) { c.addToDistributions(l, o, v) })
	case s.censuses != nil:
		for k := range o.n {
			step := o.dstAt(k)
			if b, x := bandAt(s.bands, step), v.v[o.srcAt(k)-v.lo]; !s.censuses[step].countOutside(b, x) {
				s.censuses[step].countWithin(b, x, 1)
			}
		}
	case s.tallies != nil:
		for k := range o.n {
			step := o.dstAt(k)
			if t, b, x := &s.tallies[step], bandAt(s.bands, step), v.v[o.srcAt(k)-v.lo]; !t.countOutside(b, x) {
				c.objectBytes -= capBytes(t.inside)
				t.addWithin(b, x, 1)
				c.objectBytes += capBytes(t.inside)
			}
		}
	}
}

// siftDistribution is mergeObject for a group that has a sifter.
func (c *cells) siftDistribution(l *leaf.Leaf, step int, src *distribution) {
	s := c.sifter
	switch exact := src.knots.exact(); {
	case s.round == censusRound:
		if s.censuses != nil {
			s.censuses[step].addDistribution(bandAt(s.bands, step), src)
		}
	case s.round == tallyRound && exact:
		t := &s.tallies[step]
		c.objectBytes -= capBytes(t.inside)
		t.addDistribution(bandAt(s.bands, step), src)
		c.objectBytes += capBytes(t.inside)
	case s.round == tallyRound:
		c.mergeObject(l, step, src)
	case exact:
		var sample distribution
		s.picker.each(len(src.values), func(i int) { sample.values = append(sample.values, src.values[i]) })
		for _, k := range src.knots {
			s.picker.each(int(k.down), func(int) { sample.values = append(sample.values, valueOf(k.key)) })
		}
		if len(sample.values) > 0 {
			c.mergeObject(l, step, &sample)
		}
	default: // The sample of a sketch is one value that may be any.
		c.mergeObject(l, step, &distribution{knots: knots{{key: keyMinusInf, down: 1}, {key: keyInf, up: 1}}})
	}
}

// addDistribution takes in values that have not been rounded.
func (t *Tally) addDistribution(b Band, d *distribution) {
	t.Add(b, d.values)
	for _, k := range d.knots {
		switch x, n := valueOf(k.key), int(k.down); {
		case x < b.Lo:
			t.counts[belowLo] += n
		case x > b.Hi:
			t.counts[aboveHi] += n
		default:
			t.addWithin(b, x, n)
		}
	}
}

// moveTo adds to d values that have the same tally. Those outside the band become infinities.
func (t *Tally) moveTo(d *distribution, b Band) {
	if d.values == nil {
		d.values = t.inside
	} else {
		d.values = append(d.values, t.inside...)
	}
	for place, key := range [places]int64{keyNaN, keyMinusInf, keyOf(b.Lo), keyOf(b.Hi), keyInf} {
		if n := uint32(t.counts[place]); n > 0 {
			d.knots.merge(knots{{key, n, n}})
		}
	}
}

// quantileInBand finishes a step whose values have been sifted. If the band has missed, it opens that for the Retry.
func (f *finisher) quantileInBand(d *distribution, bands []float64, step int) (v float64) {
	b := bandAt(bands, step)
	ok := d.knots.exact()
	f.tally.Reset()
	if ok {
		f.tally.addDistribution(b, d)
		v, ok = f.tally.Quantile(b, f.leaf.Param)
	}
	if !ok {
		setBand(bands, step, everything())
		f.sieve.missed.Store(true)
	}
	return v
}
