package tsblock

import (
	"context"
	"fmt"
	"hash/crc32"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"harborline.example/tidemark/internal/backup/frame"
)

// chunkReader reads a block's chunks. Those of one series follow each other in the files, and so do the series.
type chunkReader struct {
	segments []file
	segment  int // that r reads
	r        *reader
	end      chunks.ChunkRef // the first that is not expected to be read, or 0
	iterator chunkenc.Iterator
}

// decode appends a chunk's samples.
func (c *chunkReader) decode(ctx context.Context, ref chunks.ChunkRef, dst *frame.Series) error {
	segment, at := chunks.BlockChunkRef(ref).Unpack()
	if segment >= len(c.segments) {
		return fmt.Errorf("its file %s%06d is missing", ChunksFolder, segment+1)
	}
	if segment != c.segment {
		c.turnTo(segment)
	}
	data, _, err := c.r.counted(ctx, int64(at), chunks.ChunkEncodingSize+crc32.Size)
	if err != nil {
		return err
	}
	err = errChecksum
	if isSound(data) {
		err = c.decodeBody(chunkenc.Encoding(data[0]), data[1:len(data)-crc32.Size], dst)
	}
	if err != nil {
		return fmt.Errorf("its file %s, at byte %d: %w", c.r.name, at, err)
	}
	return nil
}

func (c *chunkReader) turnTo(segment int) {
	c.segment = segment
	lastSegment, end := chunks.BlockChunkRef(c.end).Unpack()
	if c.end == 0 || lastSegment != segment {
		c.r.turnTo(c.segments[segment], 0)
		return
	}
	c.r.turnTo(c.segments[segment], int64(end)+overhang)
}

func (c *chunkReader) decodeBody(encoding chunkenc.Encoding, body []byte, dst *frame.Series) (err error) {
	if encoding == chunkenc.EncXOR {
		dst.T, dst.V, err = decodeXOR(dst.T, dst.V, body)
		if len(dst.H) > 0 {
			dst.H = padded(dst.H, len(dst.T))
		}
		return err
	}
	defer func() {
		if problem := recover(); problem != nil { // The library trusts a chunk that has passed its checksum.
			err = fmt.Errorf("a malformed chunk: %v", problem)
		}
	}()
	chunk, err := chunkenc.FromData(encoding, body)
	if err != nil {
		return err
	}
	c.iterator = chunk.Iterator(c.iterator)
	for {
		switch c.iterator.Next() {
		case chunkenc.ValNone:
			return c.iterator.Err()
		case chunkenc.ValFloat:
			t, v := c.iterator.At()
			appendSample(dst, t, v, nil)
		default:
			t, h := c.iterator.AtFloatHistogram(nil)
			appendSample(dst, t, 0, h)
		}
	}
}
