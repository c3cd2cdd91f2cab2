package labelpool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPoolKnowsTheTextThatAnotherHasBrought(t *testing.T) {
	for _, length := range []int{40, 400, 20_000} {
		d := NewDictionary()
		first, second := New(d), New(d)
		for range 2 {
			for i := range 8_000_000 / length {
				set := encode("query", fmt.Sprintf("%0*d", length, i))
				first.Add(set)
				if i%2 == 0 {
					second.Add(set)
				}
			}
		}
		require.Zero(t, second.PairBytes())
		require.Equal(t, first.PairBytes(), first.AllPairBytes())
		second.Renewal(d).Finish(&second, 0)
		require.InEpsilon(t, first.PairBytes()/2, second.AllPairBytes(), 0.15, length)
	}
}
