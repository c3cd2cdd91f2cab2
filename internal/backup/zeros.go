package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// zeroedEnd is zeros after a segment's last record, in a file that ends within a page. Padding would reach the page's end.
// A power cut leaves them if a write's length has reached the disk and its data has not. Prometheus passes over them.
type zeroedEnd struct {
	path  string
	bytes int64
}

// lostRecords fails if there is any zeroedEnd. Nothing tells whether Prometheus had ever answered from what the zeros replace.
func lostRecords(list []zeroedEnd) (err error) {
	for _, z := range list {
		err = errors.Join(err, fmt.Errorf("%s is damaged: its last %d bytes are zeros, so any samples that they held are lost. "+
			"Nothing else is left out for that", z.path, z.bytes))
	}
	return err
}

// cutZeroedEnd truncates a segment that has a zeroedEnd, and returns by how many bytes.
func cutZeroedEnd(path string) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size%logPage == 0 {
		return 0, err
	}
	end, buffer := size, make([]byte, logPage)
	for start := size - size%logPage; start >= 0 && end <= start+logPage; start -= logPage {
		page := buffer[:end-start]
		if _, err := file.ReadAt(page, start); err != nil {
			return 0, err
		}
		if padding := page[len(page)-paddingOf(page):]; len(padding) > 0 && slices.Max(padding) == 0 {
			end -= int64(len(padding))
		}
	}
	return size - end, os.Truncate(path, end)
}

// zeroedPageError is a page of zeros where records may have been. Prometheus takes it for padding, and repairs nothing.
type zeroedPageError struct{ offset int64 }

func (e zeroedPageError) Error() string {
	return fmt.Sprintf("the page at byte %d has been zeroed", e.offset)
}

// refuseZeroedPages fails for zeros that Prometheus' readers pass over, and that it never writes: its padding follows a record,
// and ends with that record's page.
func refuseZeroedPages(segment io.ReaderAt) error {
	var first [1]byte
	for offset := int64(0); ; offset += logPage {
		switch _, err := segment.ReadAt(first[:], offset); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case first[0] == 0:
			return zeroedPageError{offset}
		}
	}
}
