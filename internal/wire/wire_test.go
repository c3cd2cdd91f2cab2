package wire

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestFileDetectsEveryFlippedBit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, WriteFile(path, "TEST", 1, []byte("payload")))
	got, err := ReadFile(path, "TEST", 1)
	require.NoError(t, err)
	require.Equal(t, "payload", string(got))
	_, err = ReadFile(path, "TEST", 2)
	require.ErrorIs(t, err, ErrVersion)

	b, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(b) {
		b[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, b, 0o600))
		_, err = ReadFile(path, "TEST", 1)
		require.ErrorIs(t, err, ErrMalformed)
		b[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzReader(f *testing.F) {
	encode := func(ls labels.Labels, ms []*labels.Matcher, ss []string) []byte {
		return AppendStrings(AppendMatchers(AppendLabels(nil, ls), ms), ss)
	}
	seed := encode(labels.FromStrings("a", "1", "b", "ü"), []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "a", "x|y")}, []string{"", "z"})
	r := NewReader(seed)
	require.Equal(f, seed, encode(r.Labels(), r.Matchers(), r.Strings()))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := NewReader(b)
		once := encode(r.Labels(), r.Matchers(), r.Strings())
		if r.Err() == nil {
			r = NewReader(once)
			require.Equal(t, once, encode(r.Labels(), r.Matchers(), r.Strings()))
			require.NoError(t, r.Done())
		}
	})
}

func FuzzReadFile(f *testing.F) {
	path := filepath.Join(f.TempDir(), "file")
	require.NoError(f, WriteFile(path, "TM", 1, []byte("payload")))
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if payload, err := ReadFile(path, "TM", 1); err == nil {
			require.Equal(t, content[3:len(content)-4], payload)
		}
	})
}
