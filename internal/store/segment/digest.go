package segment

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"runtime/debug"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A stub has a digest of each series in its object. If the object is lost, the digests tell its samples from the others of any
// file, whatever that file's history is.

// digestsField is missing in stubs that 0.4.0 wrote last.
const digestsField = wire.Optional + 110

// MostDoubts bounds Recovery.Deleted, of which each subset may be tried.
const MostDoubts = 14

// digest describes all of a series' samples in an object, masked ones too.
type digest struct {
	Range
	sum uint64 // of their hashes
}

// append leaves out the range if the series' holding has it.
func (d digest) append(dst []byte, h holding) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, d.sum)
	if h.cut {
		dst = lives{d.Range}.append(dst)
	}
	return dst
}

func readDigest(in *block.Input, h holding) digest {
	d := digest{sum: in.Uint64()}
	if h.cut || len(h.kept) == 0 {
		d.Range = nextLife(in, Range{})
	} else {
		d.Range = h.kept[0]
	}
	return d
}

// eachHash visits the time and the hash of each sample in a range.
func eachHash(load block.Loader, in Range, scratch *block.Samples, visit func(t int64, hash uint64)) error {
	scratch.Reset()
	scratch.Reduce = native.Digest
	if err := load(in.MinT, in.MaxT, scratch); err != nil {
		return err
	}
	var sample [16]byte
	for i, t := range scratch.T {
		binary.LittleEndian.PutUint64(sample[:8], uint64(t))
		binary.LittleEndian.PutUint64(sample[8:], math.Float64bits(scratch.V[i]))
		visit(t, xxhash.Sum64(sample[:]))
	}
	return nil
}

func loaderOf(k Key, segments ...*Segment) block.Loader {
	return func(mint, maxt int64, dst *block.Samples) error {
		for _, s := range segments {
			if !s.Overlaps(mint, maxt) {
				continue
			}
			if err := s.Load(k, mint, maxt, dst); err != nil {
				return err
			}
		}
		return nil
	}
}

// HasDigests reports whether s is a stub that can Recover.
func (s *Segment) HasDigests() bool {
	return s.remote != nil && (len(s.remote.digests) > 0 || s.records.len() == 0)
}

// Recovery says where the samples of a lost object may be.
type Recovery struct {
	Donors []*Segment
	// The donors may also have the samples of the shard's Others, and those that some series have lost in Deleted.
	Others  []*Segment
	Deleted []Range
	// A series that ends before Floor is left out.
	Floor int64
}

// Recover is Localize without the object. It returns the series whose samples the donors do not have exactly. If there are any,
// what it has written is of no use.
func (s *Segment) Recover(ctx context.Context, out io.Writer, r Recovery) (lacking []Key, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	w := NewWriter(out)
	digests := block.NewInput(s.remote.digests)
	sieve := sieve{Recovery: r, others: block.Samples{Reduce: block.Ignore}}
	err = s.eachEntry(ctx, func(i int) error {
		h, err := s.holding(i, nil)
		if err != nil {
			return err
		}
		k, want := s.records.key(i), readDigest(&digests, h)
		if want.MaxT < r.Floor {
			return nil
		}
		found, err := sieve.fit(k, want)
		if err != nil || !found {
			lacking = append(lacking, k)
			return err
		}
		return sieve.write(w, k, h)
	})
	if err != nil {
		return nil, err
	}
	return lacking, w.finishLike(ctx, s, Revision{Within: AllTimes()})
}

// doubts is a set of reasons for which a donor's sample may not be the object's. Bit 0 says that another file has it, and
// bit i+1 that it lies in Deleted[i].
type doubts uint16

// sieve separates one series' samples in a lost object from the rest of the donors'.
type sieve struct {
	Recovery
	others, scratch block.Samples
	valid           doubts // the object has just the samples with none of these
	late            Range  // and none in here
}

func (s *sieve) doubtsAt(t int64) (d doubts) {
	if _, found := slices.BinarySearch(s.others.T, t); found {
		d = 1
	}
	for i, r := range s.Deleted {
		if r.Overlaps(t, t) {
			d |= 2 << i
		}
	}
	return d
}

// fit looks for the doubts that leave a digest's samples.
func (s *sieve) fit(k Key, want digest) (found bool, _ error) {
	s.late = NoTimes()
	s.others.Reset()
	if err := loaderOf(k, s.Others...)(want.MinT, want.MaxT, &s.others); err != nil {
		return false, err
	}
	var all doubts
	sums := map[doubts]uint64{}
	err := eachHash(loaderOf(k, s.Donors...), want.Range, &s.scratch, func(t int64, hash uint64) {
		d := s.doubtsAt(t)
		sums[d] += hash
		all |= d
	})
	if err != nil {
		return false, err
	}
	for s.valid = 0; ; s.valid = (s.valid - all) & all { // each subset of all
		var sum uint64
		for d, part := range sums {
			if d&s.valid == 0 {
				sum += part
			}
		}
		if sum == want.sum {
			return true, nil
		}
		if s.valid == all {
			return s.fitLate(k, want, sum-want.sum)
		}
	}
}

// fitLate looks for consecutive samples whose hashes add up to a surplus. A backlog leaves those where it has filled a hole.
func (s *sieve) fitLate(k Key, want digest, surplus uint64) (found bool, _ error) {
	var sum uint64
	after := map[uint64]int64{} // each sample's time, by the sum of those before it
	err := eachHash(loaderOf(k, s.Donors...), want.Range, &s.scratch, func(t int64, hash uint64) {
		if found || !s.keeps(t) {
			return
		}
		after[sum] = t
		sum += hash
		if first, ok := after[sum-surplus]; ok {
			s.late = Range{MinT: first, MaxT: t}
			found = true
		}
	})
	return found, err
}

func (s *sieve) keeps(t int64) bool { return s.doubtsAt(t)&s.valid == 0 && !s.late.Overlaps(t, t) }

// write adds the samples that fit has found, unless the stub masks them.
func (s *sieve) write(w *Writer, k Key, h holding) error {
	defer w.endRecord(k)
	for _, kept := range h.kept {
		err := loaderOf(k, s.Donors...).InSlices(kept.MinT, kept.MaxT, &w.slice, func(samples *block.Samples) error {
			subtract(samples, slices.DeleteFunc(slices.Clone(samples.T), s.keeps))
			doubtHints(samples)
			w.record.Add(samples)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
