package feed

import (
	"fmt"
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
	u := s.Plans.Since(have)
	if have == NoPlan {
		u = s.Plans.Whole()
	}
	p.packed[have] = Pack(Update{Plan: u}.Encode())
	return p.packed[have]
}

// Pack compresses an encoded update.
func Pack(update []byte) []byte {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // the options are valid
	return z.EncodeAll(update, nil)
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
