package world

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// Kind is how a family's values behave.
type Kind uint8

// The kinds of family.
const (
	Counter   Kind = iota // whole numbers that rise, and reset when the process restarts
	Seconds               // a counter with two decimals
	Level                 // a gauge of whole numbers
	Noisy                 // a gauge that uses every bit of a float
	Constant              // limits, up and info metrics
	Histogram             // classic: _bucket, _sum and _count
	Native                // a native histogram
)

// buckets is the number of buckets in every histogram, +Inf included.
const buckets = 12

// bucketBounds are the le labels of a classic histogram.
const bucketBounds = "0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10 +Inf"

// sumPart is the Template.part of a classic histogram's _sum.
const sumPart = -1

// Template is one series of a service, without the labels of the source.
type Template struct {
	// ID numbers the templates of a service.
	ID     int
	Family *Family
	Labels labels.Labels

	key     uint64  // shared by the series of one classic histogram
	size    float64 // a gauge's usual value, or a counter's usual growth per scrape
	part    int     // the last bucket counted, or sumPart
	weights *[buckets]float64
}

// draw returns the size of this series on the scrape's source, and fresh random bits for the scrape.
func (t *Template) draw(sc *Scrape) (size float64, noise uint64) {
	h := Mix(sc.key ^ t.key)
	return t.size * (0.5 + Unit(h)), Mix(h ^ sc.tick)
}

// Value returns the template's sample in a scrape. A native histogram has a value only when it is stale.
func (t *Template) Value(sc *Scrape) float64 {
	if sc.Stale {
		return math.Float64frombits(value.StaleNaN)
	}
	size, noise := t.draw(sc)
	// A counter's noise stays below the least work of one scrape, so that it never falls.
	switch t.Family.Kind {
	case Counter:
		return math.Floor(size * (sc.work + 0.59*Unit(noise)))
	case Seconds:
		return math.Floor(100*size*(sc.work+0.59*Unit(noise))) / 100
	case Level:
		return math.Floor(size * (1 + 0.25*sc.swing + 0.05*Unit(noise)))
	case Noisy:
		return size * (1 + 0.25*sc.swing + 0.2*Unit(noise))
	case Histogram:
		if t.part == sumPart {
			return t.sum(sc, size, noise)
		}
		var total float64
		for i := 0; i <= t.part; i++ {
			total += t.observed(sc, size, noise, i)
		}
		return total
	default:
		return t.size
	}
}

// observed returns the count of bucket i alone. Each bucket is a counter of its own, with five bits of the noise.
func (t *Template) observed(sc *Scrape, size float64, noise uint64, i int) float64 {
	return math.Floor(size * t.weights[i] * (sc.work + 0.019*float64(int64(noise>>(5*i)&31))))
}

func (t *Template) sum(sc *Scrape, size float64, noise uint64) float64 {
	var sum float64
	typical := 0.0031
	for i := range buckets {
		sum += typical * t.observed(sc, size, noise, i)
		typical *= 2.13
	}
	return sum
}

// Histogram returns the sample of a Native template.
func (t *Template) Histogram(sc *Scrape) *histogram.Histogram {
	if sc.Stale {
		return &histogram.Histogram{Sum: t.Value(sc)}
	}
	size, noise := t.draw(sc)
	h := &histogram.Histogram{
		Sum:             t.sum(sc, size, noise),
		PositiveSpans:   []histogram.Span{{Offset: -8, Length: buckets}},
		PositiveBuckets: make([]int64, buckets),
	}
	var previous int64
	for i := range buckets {
		n := int64(t.observed(sc, size, noise, i))
		h.PositiveBuckets[i], previous = n-previous, n
		h.Count += uint64(n)
	}
	return h
}

// bell spreads a histogram's observations around one bucket.
func bell(center float64) *[buckets]float64 {
	var weights [buckets]float64
	for i := range weights {
		d := (float64(i) - center) / 1.6
		weights[i] = math.Exp(-d*d/2) / 4
	}
	return &weights
}
