package segment

import (
	"math"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A page of a catalog shrinks to a third when it is compressed, since a pod's labels repeat each other and siblings' codes do too.
// It then takes 5 µs longer to read, so a merge spares the pages of the last hour, which rules and most panels read.

const (
	// compressedPagesField is set if any page is compressed, so that release 0.5.0 refuses the file.
	compressedPagesField wire.Field = 840
	// A compressed page begins with compressedMark and its number of rows. Any other begins with that number, which is not 0.
	compressedMark = 0
	// coldAfter is how much older than the newest time of its file a page's first series must be.
	coldAfter = 3600_000
)

func (s *Segment) coldBefore() int64 {
	return max(s.MaxT, s.Retired.MaxT, math.MinInt64+coldAfter) - coldAfter
}

// compressPage appends a page compressed, and reports whether that has saved much.
func compressPage(dst, body []byte) (_ []byte, isWorthIt bool) {
	if s2.MaxEncodedLen(len(body)) < 0 {
		return dst, false
	}
	dst = append(append(dst, compressedMark, body[0]), s2.EncodeBetter(nil, body)...)
	return dst, 3*len(dst) < 2*len(body)
}

// pageBody returns page i, not compressed. Its memory is never used again, so texts may be borrowed from it as from the mapping.
func (s *Segment) pageBody(i int) ([]byte, error) {
	if err := s.pages.verify(i, i); err != nil {
		return nil, err
	}
	body, err := s.body(&s.pages, i)
	if err != nil || len(body) < 2 || body[0] != compressedMark {
		return body, err
	}
	if body, err = s2.Decode(nil, body[2:]); err != nil {
		return nil, block.ErrCorrupt
	}
	return body, nil
}

// rowsOf takes a page as it is stored.
func rowsOf(body []byte) (int, error) {
	switch {
	case len(body) < 2:
		return 0, block.ErrCorrupt
	case body[0] == compressedMark:
		return int(body[1]), nil
	}
	return int(body[0]), nil
}
