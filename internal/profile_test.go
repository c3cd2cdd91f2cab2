package internal_test

import (
	"compress/gzip"
	"io"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestTheCompilersProfileNamesNoMachinePath(t *testing.T) {
	f, err := os.Open("../cmd/tidemark/default.pgo")
	require.NoError(t, err)
	defer f.Close()
	zipped, err := gzip.NewReader(f)
	require.NoError(t, err)
	profile, err := io.ReadAll(zipped)
	require.NoError(t, err)
	const stringTable = 6
	texts := 0
	for len(profile) > 0 {
		field, _, size := protowire.ConsumeField(profile)
		require.Positive(t, size)
		if field == stringTable {
			text, _ := protowire.ConsumeString(profile[protowire.SizeTag(field):])
			require.False(t, path.IsAbs(text), text)
			texts++
		}
		profile = profile[size:]
	}
	require.Greater(t, texts, 1000)
}
