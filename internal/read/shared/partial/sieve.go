package partial

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

const (
	// sampleOneIn is how sparse a sample is.
	sampleOneIn = 64
	// maxBands bounds the groups times steps of a Sieve.
	maxBands = 1 << 20
)

// A sievePhase is what a Sieve asks for.
type sievePhase uint8

const (
	sampleRound sievePhase = iota // a random sample of the values
	censusRound                   // a census of each band
	tallyRound                    // a Tally of each band, and all the values of the steps that have none
)

// ErrBand means that a quantile was outside its band. Read again with the Sieve's Retry.
var ErrBand = errors.New("a quantile is outside its band")

// A Sieve lets a large quantile be exact without all its values leaving the shards. The first Sieve of a read asks for a
// random sample, which gives a Band for each group and step. If the bands would let too much through, a census narrows
// them. The last Sieve asks for a Tally of each.
//
// The early rounds are only advice. The replies to the last hold the whole answer, or show that they do not. So writes
// between the rounds, and other replicas or sources, can cost a round but cannot change a result.
//
// A nil Sieve lets all values through.
type Sieve struct {
	round sievePhase
	// bands has the Lo and Hi of each step, by the hash of a group's labels. Two groups may safely share an entry.
	bands   map[uint64][]float64
	encoded []byte // the bands
	retried bool
	missed  atomic.Bool
}

// everything is the band of a step that has none.
func everything() Band { return Band{math.Inf(-1), math.Inf(1)} }

// NewSieve returns the first Sieve of a read.
func NewSieve() *Sieve { return &Sieve{round: sampleRound} }

func (s *Sieve) samples() bool { return s != nil && s.round == sampleRound }

// Advises reports whether the replies to s give no result, but the next Sieve.
func (s *Sieve) Advises() bool { return s != nil && s.round != tallyRound }

// Sample returns the series that s asks for, so that the others need not be evaluated.
func Sample[S any](s *Sieve, series []S) (kept []S) {
	if !s.samples() {
		return series
	}
	p := newPicker()
	p.each(len(series), func(i int) { kept = append(kept, series[i]) })
	return kept
}

// AfterSample returns the Sieve for a table that is given only the series that Sample has kept.
func (s *Sieve) AfterSample() *Sieve {
	if s.samples() {
		return nil
	}
	return s
}

// A picker chooses each item of a stream with the same chance. A stride would fall in step with the order of series.
type picker struct{ skip int }

func newPicker() picker { return picker{randomGap()} }

func randomGap() int { return int(rand.ExpFloat64() * (sampleOneIn - 0.5)) }

// each calls f for the chosen ones of the next n items.
func (p *picker) each(n int, f func(i int)) {
	for ; p.skip < n; p.skip += 1 + randomGap() {
		f(p.skip)
	}
	p.skip -= n
}

func (s *Sieve) bandsOf(group labels.Labels) []float64 {
	if s == nil {
		return nil
	}
	return s.bands[group.Hash()]
}

func bandAt(bands []float64, step int) Band {
	if bands == nil {
		return everything()
	}
	return Band{bands[2*step], bands[2*step+1]}
}

func setBand(bands []float64, step int, b Band) { bands[2*step], bands[2*step+1] = b.Lo, b.Hi }

// Retry returns the Sieve to use after ErrBand. The first time, that is s without the bands that missed.
func (s *Sieve) Retry() *Sieve {
	if s.retried {
		return nil
	}
	return &Sieve{round: tallyRound, bands: s.bands, retried: true}
}

// Append encodes s. It is a write.
func (s *Sieve) Append(b []byte) []byte {
	if s.encoded == nil {
		s.encoded = binary.AppendUvarint(nil, uint64(len(s.bands)))
		for hash, bands := range s.bands {
			s.encoded = appendColumn(appendColumn(binary.AppendUvarint(s.encoded, hash), bands, 2), bands[1:], 2)
		}
	}
	return wire.AppendBytes(append(b, byte(s.round)), s.encoded)
}

// ReadSieve decodes what Append wrote, for a leaf on g. The Sieve counts only if r has not failed.
func ReadSieve(r *wire.Reader, l *leaf.Leaf, g leaf.Grid) *Sieve {
	s, d := &Sieve{round: sievePhase(r.Byte()), bands: map[uint64][]float64{}}, decoder{b: r.Bytes()}
	if l == nil || l.Op != leaf.Quantile || g.N == 0 {
		r.Failf("a sieve for a read that is no quantile")
		return nil
	}
	for n := d.upTo(maxBands / g.N); n > 0 && !d.failed; n-- {
		hash, bands := d.uvarint(), make([]float64, 2*g.N)
		d.column(g.N, 0, bands, 2)
		d.column(g.N, 0, bands[1:], 2)
		s.bands[hash] = bands
	}
	if d.failed || d.left() > 0 || s.round > tallyRound {
		r.Failf("a sieve is malformed")
	}
	return s
}
