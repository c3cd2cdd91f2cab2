package process

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rpc"
)

func TestAUsersMembersThatStartTogetherShareOneSecretThatOthersCannotRead(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	var members sync.WaitGroup
	secrets, errs := make([]string, 16), make([]error, 16)
	for i := range secrets {
		members.Go(func() { secrets[i], errs[i] = userSecret() })
	}
	members.Wait()
	require.Equal(t, make([]error, 16), errs)
	require.Len(t, slices.Compact(secrets), 1)
	require.GreaterOrEqual(t, len(secrets[0]), rpc.MinSecretLength)
	config, err := os.UserConfigDir()
	require.NoError(t, err)
	info, err := os.Stat(filepath.Join(config, "tidemark", "secret"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
