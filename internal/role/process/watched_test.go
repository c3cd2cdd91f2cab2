package process

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestARemovedTokenStopsWorking(t *testing.T) {
	for name, text := range map[string]func(i int) string{
		"the file keeps changing": func(i int) string { return fmt.Sprintf("write sender%d\n", i) },
		"it was the last":         func(int) string { return "# read removed\n" },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "tokens")
				require.NoError(t, os.WriteFile(path, []byte("read removed\n"), 0o600))
				tokens, _, err := HTTPConfig{TokenFile: path}.readFiles()
				require.NoError(t, err)
				go tokens.watch(t.Context(), "tokens", slog.New(slog.DiscardHandler), prometheus.NewRegistry())
				require.NotEmpty(t, tokens.value.Load().Grants("removed"))
				for i := range 4 {
					require.NoError(t, os.WriteFile(path, []byte(text(i)), 0o600))
					time.Sleep(700 * time.Millisecond)
				}
				require.Empty(t, tokens.value.Load().Grants("removed"))
			})
		})
	}
}
