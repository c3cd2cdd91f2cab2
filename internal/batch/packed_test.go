package batch

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

func TestPackedFloatsKeepEveryBit(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		number := rapid.Custom(func(t *rapid.T) int64 { return rapid.Int64().Draw(t, "n") >> rapid.IntRange(0, 63).Draw(t, "shift") })
		values := rapid.OneOf(
			rapid.Map(rapid.Uint64(), math.Float64frombits),
			rapid.Custom(func(t *rapid.T) float64 {
				return float64(number.Draw(t, "digits")) / math.Pow10(rapid.IntRange(0, 10).Draw(t, "places"))
			}),
			rapid.Map(rapid.IntRange(0, 2*64-1), func(i int) float64 { return float64(uint64(1)<<(i/2) - uint64(i%2)) }),
			rapid.SampledFrom([]float64{0, math.Copysign(0, -1), math.Float64frombits(value.StaleNaN), math.Inf(-1)}))
		var p Packer
		var last Float
		timeShift := rapid.SampledFrom([]int{0, 32, 40, 40}).Draw(t, "timeShift")
		want := make([]Float, rapid.IntRange(0, 40).Draw(t, "n"))
		for i := range want {
			slot, gen := last.Ref.Slot()+rapid.SampledFrom([]uint32{1, 12, 12, 0}).Draw(t, "stride"), last.Ref.Gen()
			if rapid.Bool().Draw(t, "jumps") {
				slot += uint32(number.Draw(t, "slot"))
			}
			if rapid.IntRange(0, 3).Draw(t, "newGen") == 0 {
				gen = rapid.Uint32Max(ProvisionalGen-1).Draw(t, "gen")
			}
			if rapid.Bool().Draw(t, "later") {
				last.T += number.Draw(t, "t") >> timeShift
			}
			last = Float{MakeRef(slot, gen), last.T, values.Draw(t, "v")}
			want[i] = last
			p.Float(last.Ref, last.T, last.V)
		}
		var got Batch
		require.NoError(t, got.Decode(Stamp{Fence: 3}.Append(nil, p.Append(nil))))
		require.Len(t, got.Floats, len(want))
		for i, s := range got.Floats {
			require.Equal(t, []any{want[i].Ref, want[i].T, math.Float64bits(want[i].V)}, []any{s.Ref, s.T, math.Float64bits(s.V)})
		}
	})
}

// Logs hold these bytes.
func TestPackedRecordsAreAsTheFormatSays(t *testing.T) {
	var p Packer
	for _, f := range []Float{{MakeRef(5, 2), 3, 7}, {MakeRef(17, 2), 3, 300}, {MakeRef(29, 2), 3, 300}, {MakeRef(28, 2), 2, 0.25}} {
		p.Float(f.Ref, f.T, f.V)
	}
	header := []byte{4, 24, 16, 4, 2, 4 | 1<<5, 0, 4, 2}
	heads := []byte{0xc0 | 7, 0x40 | 17, 45, 0xc0 | 52}
	scrapesAndSlots := []byte{0b0_00101_0_1, 0b100_00110, 0b11}
	values := []byte{300 - 256, 250, 0x80}
	require.Equal(t, slices.Concat(header, heads, scrapesAndSlots, values), p.Append(nil))
	require.False(t, MayDefine(p.Append(nil)))
}

func TestAPackedReplyIsTheSameReply(t *testing.T) {
	plain := Outcome{Status: Committed, Position: cluster.Position{Epoch: 1001, Index: 77}, Epoch: 1001}
	want := Reply{plain, plain}
	for _, change := range []func(*Outcome){
		func(o *Outcome) { o.Sent = 5 },
		func(o *Outcome) { o.Fence = 9 },
		func(o *Outcome) { o.Result.Unlisted = true },
		func(o *Outcome) { o.Epoch++ },
		func(o *Outcome) { o.Recall = 3 },
		func(o *Outcome) { o.Barred = true },
		func(o *Outcome) { o.Status, o.Cause = Refused, "why" },
		func(o *Outcome) { o.Result.Rejects = []Reject{{Index: 2, Cause: Unverified}} },
		func(o *Outcome) { o.Result.Refs = []Ref{4} },
		func(o *Outcome) { o.Result.Limit = 4 },
		func(o *Outcome) { o.Result.Fenced = true },
		func(o *Outcome) { o.Result.Verdict = 1 },
	} {
		o := plain
		change(&o)
		want = append(want, o, plain)
	}
	var got Reply
	require.NoError(t, got.Decode(want.AppendPacked(nil)))
	require.Equal(t, want, got)
}
