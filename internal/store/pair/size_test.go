package pair

import (
	"fmt"
	"reflect"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownAPairsSeriesTakesOver300Bytes(t *testing.T) {
	var err error
	if size := reflect.TypeFor[Series]().Size() + 2*reflect.TypeFor[replica]().Size(); size > 330 {
		err = fmt.Errorf("it takes %d bytes, without what it holds", size)
	}
	knownbug.Open(t, "pair-differs-from-0.2.0", err)
}
