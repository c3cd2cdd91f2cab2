package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

func put(key string, previous, version Version, value string) Put {
	return Put{Register{key, version, []byte(value)}, previous}
}

func TestOneOfTwoWritersWins(t *testing.T) {
	var table Table
	require.True(t, table.Apply(put("a", 0, 1, "first")))
	require.False(t, table.Apply(put("a", 0, 2, "rival")))
	require.True(t, table.Apply(put("a", 0, 1, "first")), "a repeated entry")
	require.True(t, table.Apply(put("a", 1, 3, "second")))
	require.False(t, table.Apply(put("a", 0, 1, "first")), "a late entry")
	require.Equal(t, []Register{{"a", 3, []byte("second")}}, table.Since(1).Registers)
	require.Empty(t, table.Since(2).Registers)
}

func TestVersionsRiseUnderASlowClock(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	first := Version(0).Next(now, 99)
	require.Equal(t, now, first.Time())
	require.Greater(t, first.Next(now.Add(-time.Hour), 0), first)
}

func TestTombstonesExpire(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	old, young := Version(0).Next(now, 1), Version(0).Next(now.Add(TombstoneLife+time.Second), 2)
	var table Table
	table.Apply(put("kept", 0, old, "value"))
	table.Apply(put("gone", 0, old, ""))
	table.Apply(put("deleted", 0, young, ""))

	var want Sum
	want.Toggle("kept", old)
	want.Toggle("deleted", young)
	require.Equal(t, want, table.Since(0).Sum)
	require.Len(t, table.Since(0).Registers, 2)
}

func FuzzDecoders(f *testing.F) {
	var table Table
	table.Apply(put("a", 0, 1, "first"))
	f.Add(table.Append(nil))
	f.Add(table.Since(0).Append(nil))
	f.Add(AppendPuts(nil, []Put{put("a", 1, 2, "x")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		table := ReadTable(wire.NewReader(data))
		require.Equal(t, table.sum, ReadTable(wire.NewReader(table.Append(nil))).sum)
		changes := ReadChanges(wire.NewReader(data)).Append(nil)
		require.Equal(t, changes, ReadChanges(wire.NewReader(changes)).Append(nil))
		puts := AppendPuts(nil, ReadPuts(wire.NewReader(data)))
		require.Equal(t, puts, AppendPuts(nil, ReadPuts(wire.NewReader(puts))))
	})
}
