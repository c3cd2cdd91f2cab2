package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/wire"
)

// A saved state is a series of Zstandard frames. Labels are most of its bytes and seldom change, so a checkpoint takes their frames
// over from the last one, and adds frames for the new series' labels.

// mostAdditions bounds the frames. Labels of retired series stay in them until all are written afresh.
const mostAdditions = 16

// savedLabels tells which labels a published state has, and where. The zero value has none to take over.
type savedLabels struct {
	labelpool.Saved
	pairs, sets struct{ from, to int } // their frames in the state
	additions   int
	renewals    int    // of the pool
	removal     uint64 // as LastRemoval was
	erased      uint64 // as state.erased was
}

// earlierLabels is savedLabels with the bytes of the frames.
type earlierLabels struct {
	savedLabels
	pairFrames, setFrames []byte
}

// earlierLabels returns what the next state may take over. The caller holds disk, and no longer mu.
func (sh *Shard) earlierLabels(st *snapshot) earlierLabels {
	_, p, _ := sh.view()
	l := p.labels
	mustForget := l.removal != st.lastRemoval() || l.erased != st.erased
	if l.SetBytes == 0 || l.additions >= mostAdditions || l.renewals != st.renewals || mustForget {
		return earlierLabels{}
	}
	read, err := p.withState(sh.dir)
	if err != nil { // The new checkpoint replaces the damaged one.
		return earlierLabels{}
	}
	return earlierLabels{l, read.state[l.pairs.from:l.pairs.to], read.state[l.sets.from:l.sets.to]}
}

// sizeFrame begins the last frame, which decoders skip. It has the size of the whole state, which spares a copy at each later frame.
const sizeFrame = "\x5d\x2a\x4d\x18\x08\x00\x00\x00"

// newEncoder is for a pool. An encoder keeps its last output alive, which may be the state of a very large shard.
func newEncoder() any {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), // Only bad options fail.
		zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
	return e
}

// compress returns the saved state, and what a later one may take over from it.
func (s *Store) compress(st *snapshot, w *seriesWriter, earlier earlierLabels) ([]byte, savedLabels) {
	l := savedLabels{Saved: w.labels.Saved(), additions: earlier.additions, renewals: st.renewals, removal: st.lastRemoval(), erased: st.erased}
	added := w.labels.Added
	if len(added.Sets) > 0 {
		l.additions++
	}
	head, tail := st.appendHead(nil, w), st.appendTail(nil, w)
	head = stateSeries.AppendStart(head, w.sectionSize(l.Saved))
	head = binary.AppendUvarint(head, uint64(l.PairBytes))

	encoder := s.encoders.Get().(*zstd.Encoder)
	defer s.encoders.Put(encoder)
	const usualRatio = 2
	out := make([]byte, 0, len(earlier.pairFrames)+len(earlier.setFrames)+len(w.digests)+(len(added.Pairs)+len(w.slots))/usualRatio)
	size := earlier.PairBytes + earlier.SetBytes
	addFrame := func(data []byte) {
		if len(data) > 0 {
			out = encoder.EncodeAll(data, out)
			size += len(data)
		}
	}
	addFrame(stateDigests.AppendStart([]byte(taggedState), len(w.digests)))
	out = appendRawFrame(out, w.digests)
	size += len(w.digests)
	addFrame(head)

	l.pairs.from = len(out)
	out = append(out, earlier.pairFrames...)
	addFrame(added.Pairs)
	l.pairs.to = len(out)
	addFrame(binary.AppendUvarint(nil, uint64(l.SetBytes)))
	l.sets.from = len(out)
	out = append(out, earlier.setFrames...)
	addFrame(added.Sets)
	l.sets.to = len(out)

	addFrame(w.slots)
	addFrame(tail)
	out = binary.LittleEndian.AppendUint64(append(out, sizeFrame...), uint64(size))
	return out, l
}

// appendRawFrame appends a frame of bytes that would not get smaller, such as hashes.
func appendRawFrame(dst, data []byte) []byte {
	const (
		header    = "\x28\xb5\x2f\xfd\x00\x38" // with no size or checksum, and a window of one block
		blockSize = 128 << 10
	)
	if len(data) == 0 {
		return dst
	}
	dst = append(dst, header...)
	for len(data) > 0 {
		n := min(len(data), blockSize)
		block := n << 3
		if n == len(data) {
			block |= 1 // the last
		}
		dst = append(dst, byte(block), byte(block>>8), byte(block>>16))
		dst = append(dst, data[:n]...)
		data = data[n:]
	}
	return dst
}

// unpackState undoes compress. No bytes stand for the empty log.
func (s *Store) unpackState(packed []byte) (state, error) {
	return s.unpackStateInto(packed, s.dictionaries.Current())
}

// previewState is unpackState for a state that no shard will have. In the node's dictionary its labels would count for nobody.
func (s *Store) previewState(packed []byte) (state, error) {
	return s.unpackStateInto(packed, labelpool.NewDictionary())
}

func (s *Store) unpackStateInto(packed []byte, d *labelpool.Dictionary) (state, error) {
	if len(packed) == 0 {
		return s.emptyState(), nil
	}
	data, err := inflateState(packed)
	if err != nil {
		return state{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return decodeState(data, d)
}

// inflateState decompresses a state, but for stateRewrites. That section may be several times as large as all the others.
func inflateState(packed []byte) ([]byte, error) {
	const mostBytes = 4 << 30
	decoder, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	in := bufio.NewReader(io.LimitReader(decoder, mostBytes))
	var out bytes.Buffer
	skipped, err := copyFirstSections(&out, in)
	if err != nil {
		return nil, err
	}
	if at := len(packed) - 8; at > 0 && bytes.HasSuffix(packed[:at], []byte(sizeFrame)) {
		const mostRatio = 64 // A damaged size must not take all memory.
		rest := binary.LittleEndian.Uint64(packed[at:]) - skipped - uint64(out.Len())
		out.Grow(int(min(rest, mostRatio*uint64(len(packed)))) + bytes.MinRead)
	}
	_, err = out.ReadFrom(in)
	return out.Bytes(), err
}

// copyFirstSections copies the sections that every release writes before stateRewrites, and skips that. It returns its size.
func copyFirstSections(out *bytes.Buffer, in *bufio.Reader) (skipped uint64, err error) {
	if start, _ := in.Peek(len(taggedState)); string(start) != taggedState {
		return 0, nil
	}
	_, err = io.CopyN(out, in, int64(len(taggedState)))
	for err == nil {
		start, _ := in.Peek(2 * binary.MaxVarintLen64) // The next read meets the same error.
		f, size, ok := wire.FieldAt(start)
		switch {
		case ok && f == stateRewrites:
			_, err = io.CopyN(io.Discard, in, size)
			return uint64(size), err
		case ok && slices.Contains([]wire.Field{stateDigests, stateShortcuts, stateProgress, stateFence, stateWrites}, f):
			_, err = io.CopyN(out, in, size)
		default:
			return 0, nil
		}
	}
	return 0, err
}
