package uploader

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	"harborline.example/tidemark/internal/store/objects"
)

// checkedReader withholds an object's last bytes unless all of them have its hash. A file may have been damaged since it was hashed.
type checkedReader struct {
	from   io.Reader
	whose  string // such as "the local"
	object objects.Object
	hash   hash.Hash
	left   int64
}

func newCheckedReader(r io.Reader, o objects.Object, whose string) io.Reader {
	return &checkedReader{r, whose, o, sha256.New(), o.Size}
}

func (c *checkedReader) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.hash.Write(p[:n])
	c.left -= int64(n)
	ended := c.left == 0 || err != nil
	if ended && [sha256.Size]byte(c.hash.Sum(nil)) != c.object.Hash {
		return 0, fmt.Errorf("%s copy of object %s is damaged or unreadable", c.whose, c.object.Name())
	}
	return n, err
}
