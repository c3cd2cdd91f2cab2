package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// An edit replaces the first match of a regular expression. $0 stands for the match.
type edit struct{ match, with string }

const (
	endOfFile   = `\z`
	imports     = `import \(`
	importLevel = `$0 nextlevel "harborline.example/tidemark/internal/level";`
)

// nextRelease turns this checkout into a release with one more level, at which each shard counts its writes. The feature has a field in a
// message, a section in a log entry and a section in a checkpoint. Each causes the next, and only the first looks at the level.
func nextRelease() map[string][]edit {
	return map[string][]edit{
		"level/level.go": {{`Newest += \w+`, `$0 + 1`}},
		"write/route/deliver.go": {
			{imports, importLevel},
			{`frame\[i\] = batch.Entry\{.*\}`, `$0; frame[i].Counted = d.cfg.Source.Map().Level() >= nextlevel.Newest`},
		},
		"batch/frame.go": {
			{`type Entry struct \{`, `$0 Counted bool;`},
			{`dst = entryFence.Append`, `dst = entryCounted.AppendBool(dst, e.Counted); dst = entryNote.AppendText(dst, "at any level"); $0`},
			{`case entryFence:`, `case entryCounted: e.Counted = in.Bool(); $0`},
			{endOfFile, `const entryCounted, entryNote wire.Field = 900, wire.Optional + 900`},
		},
		"write/host/write.go": {
			{`sent.Data = `, `if e.Counted { stamped = batch.AppendCounted(stamped, data) }; $0`},
		},
		"batch/batch.go": {
			{`type Batch struct \{`, `$0 Counted bool;`},
			{`func walk\(.*\{`, `$0 entry = cutCounted(entry, b); *r = *wire.NewReader(entry);`},
			{imports, `$0 nextbytes "bytes";`},
			{endOfFile, `
				func countedSection() []byte { return wire.Field(900).AppendText(nil, "count this write") }

				func AppendCounted(dst, entry []byte) []byte {
					if entry[1] != kindSamples {
						return dst
					}
					return append(dst, countedSection()...)
				}

				func cutCounted(entry []byte, b *Batch) []byte {
					entry, counted := nextbytes.CutSuffix(entry, countedSection())
					if b != nil {
						b.Counted = counted
					}
					return entry
				}`},
		},
		"store/apply.go": {{`sh.history.Add\(pos\)`, `$0; if b.Counted { sh.countedWrites++ }`}},
		"store/shard.go": {{`type state struct \{`, `$0 countedWrites uint64;`}},
		"store/state.go": {
			{`dst = stateFence.Append`, `dst = stateCounted.AppendUint(dst, st.countedWrites); $0`},
			{`case stateFence:`, `case stateCounted: st.countedWrites = r.Uvarint(); $0`},
			{endOfFile, `const stateCounted wire.Field = 901`},
		},
	}
}

// buildNextRelease returns the path of the program. The edits reach the compiler as an overlay, so the checkout stays as it is.
func buildNextRelease(t *testing.T) string {
	dir := t.TempDir()
	replace := map[string]string{}
	for name, edits := range nextRelease() {
		path, err := filepath.Abs(filepath.Join("../../internal", name))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, e := range edits {
			pattern := regexp.MustCompile(e.match)
			at := pattern.FindSubmatchIndex(source)
			require.NotNil(t, at, "%s no longer has `%s`; update nextRelease", name, e.match)
			edited := pattern.Expand(source[:at[0]:at[0]], []byte(e.with), source, at)
			source = append(edited, source[at[1]:]...)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		require.NoError(t, os.WriteFile(replace[path], source, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	overlayPath := filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	program := filepath.Join(dir, "tidemark")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-pgo=off", "-ldflags=-w", "-overlay", overlayPath, "-o", program, "../../cmd/tidemark")
	out, err := build.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return program
}
