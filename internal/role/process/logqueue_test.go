package process

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogThatNobodyReadsHoldsUpNoWriter(t *testing.T) {
	const lines = 3 * maxLogBacklog / 100
	r, w := io.Pipe()
	q := NewLogQueue(w)
	for i := range lines {
		fmt.Fprintf(q, "%099d\n", i)
	}
	in, kept := bufio.NewScanner(r), 0
	for ; in.Scan() && !strings.Contains(in.Text(), "dropped"); kept++ {
		require.Equal(t, fmt.Sprintf("%099d", kept), in.Text())
	}
	require.Contains(t, in.Text(), fmt.Sprint("count=", lines-kept))
	fmt.Fprintln(q, "again")
	require.True(t, in.Scan())
	require.Equal(t, "again", in.Text())
}
