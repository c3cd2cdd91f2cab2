package feed

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"harborline.example/tidemark/internal/plan"
)

// NoPlan, as the version that a member has, asks for the whole plan.
const NoPlan = math.MaxUint64

// PackAbove is the size from which an update is compressed for a disk.
const PackAbove = 64 << 10

const maxUnpacked = 1 << 30

// Packer compresses a large plan update once, however many members fetch it. The zero value is ready, and it is safe
// for concurrent use.
type Packer struct {
	mu     sync.Mutex
	head   plan.Hash
	packed map[uint64][]byte // by the version that the member has
}

// Plan returns what the holder of a version lacks of s's plan, for Unpack.
func (p *Packer) Plan(s *State, have uint64) []byte {
	if have != NoPlan && have >= s.Plan().Version {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.packed == nil || p.head != s.Plan().Hash() {
		p.head, p.packed = s.Plan().Hash(), map[uint64][]byte{}
	}
	if !s.Plans.Reaches(have) {
		have = NoPlan
	}
	if p.packed[have] != nil {
		return p.packed[have]
	}
	if have == NoPlan {
		p.packed[have] = (&State{Plans: s.Plans}).PackWhole()
	} else {
		p.packed[have] = Pack(Update{Plan: s.Plans.Since(have)}.Encode())
	}
	return p.packed[have]
}

// Pack compresses an encoded update.
func Pack(update []byte) []byte { return newPacker(nil).EncodeAll(update, nil) }

func newPacker(to io.Writer) *zstd.Encoder {
	z, _ := zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // the options are valid
	return z
}

// PackWhole is Pack of the encoding of s.Whole. It never holds the encoded plan, which is many times what a node otherwise spends on a plan.
func (s *State) PackWhole() []byte {
	var start []byte
	if s.Map != nil {
		start = Update{Maps: [][]byte{s.whole()}}.Encode()
	}
	size := 0
	for piece := range s.Plan().Pieces() {
		size += len(piece)
	}
	var packed bytes.Buffer // No write to it fails.
	z := newPacker(&packed)
	_, _ = z.Write(wholePlanField.AppendStart(start, size))
	for piece := range s.Plan().Pieces() {
		_, _ = z.Write(piece)
	}
	_ = z.Close()
	return packed.Bytes()
}

// Unpack returns the encoded update that Pack compressed.
func Unpack(packed []byte) ([]byte, error) {
	z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxUnpacked)) // the options are valid
	defer z.Close()
	update, err := z.DecodeAll(packed, nil)
	if err != nil {
		return nil, fmt.Errorf("unpacking a plan: %w", err)
	}
	return update, nil
}
