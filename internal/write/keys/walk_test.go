package keys

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func appendField(dst []byte, tag byte, value string) []byte {
	return append(binary.AppendUvarint(append(dst, tag), uint64(len(value))), value...)
}

// walkedMessage returns series whose labels have all lengths, often repeat, differ in any one byte, and are now and then damaged.
func walkedMessage(r *rand.Rand) (message []byte, ends []int) {
	var labels [MaxLabels + 2][]byte
	for range 200 {
		count := r.IntN(8)
		if r.IntN(30) == 0 {
			count = MaxLabels - 1 + r.IntN(4)
		}
		for i := range count {
			switch l := labels[i]; {
			case l == nil || r.IntN(4) == 0:
				name := []string{"", "a", "pod", "pid", "namespace", strings.Repeat("n", 35)}[r.IntN(6)]
				value := strings.Repeat("v", r.IntN([]int{4, 70, 300}[r.IntN(3)]))
				labels[i] = appendField(appendField(nil, nameTag, name), valueTag, value)
			case r.IntN(4) == 0:
				l[r.IntN(len(l))] ^= 1 << r.IntN(8)
			}
			message = appendField(message, labelTag, string(labels[i]))
		}
		for range r.IntN(4) {
			message = append(message, []byte{labelTag, valueTag, 0, 1, 0x80, 0xff}[r.IntN(6)])
		}
		ends = append(ends, len(message))
	}
	return message, ends
}

// The last series of a message always take the portable way, so both ways also take turns on one Walker.
func TestAWalkerAddsUpWhatHashingEachLabelDoes(t *testing.T) {
	r := suite.Rand(t)
	h := NewHasher("secret")
	var names Names
	names.Add("pod")
	var fast, slow Walker
	for range 100 {
		message, ends := walkedMessage(r)
		fast.Reset(h, &names, message)
		slow.Reset(h, &names, message)
		from := 0
		for _, to := range ends {
			require.Equal(t, slow.walkSlowly(from, to), fast.Walk(from, to))
			require.Equal(t, []any{slow.Sum, slow.Count, slow.Special, slow.Changed}, []any{fast.Sum, fast.Count, fast.Special, fast.Changed})
			var sum Key
			for position := range fast.Count {
				label, key := fast.Label(position)
				if key != h.Sum(label) {
					t.Fatalf("%q has another key", label)
				}
				if fast.Special>>position&1 == 0 {
					name, value, _ := CutLabel(label)
					sum = sum.Plus(h.Label(string(name), string(value)))
				}
			}
			require.Equal(t, sum, fast.Sum)
			from = to
		}
	}
}
