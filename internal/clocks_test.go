package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// keepers are the packages that can drop a sample, remove a file or an object, or commit a map.
const keepers = "store write bucket cluster exemplar register tenant/limit role/node role/controller"

// datings lists each function of the keepers that turns a time.Time into a date, under the reason why a wrong clock does no lasting harm there.
// Samples, floors and horizons are dated in integers, so a clock cannot reach them any other way.
func datings() map[string][]string {
	return map[string][]string{
		"the time is a sample's or an operator's, and no clock's": {
			"role/controller/leader settleDate", "store/claims endOtherVersions", "write/otlp Exemplars", "write/otlp addPoints",
			"write/otlp mendClaims", "write/otlp newVersions", "store/claims Forgotten",
		},
		"the time is the one that most nodes agree on": {
			"bucket summarize", "bucket/uploader now", "register Next", "role/controller/leader noteUntagged",
			"tenant/limit Floor",
		},
		"it compares a clock with the others": {
			"cluster/member beat", "role/controller/leader Fleet", "role/controller/leader correct",
		},
		"the date is only shown, or bounds a check": {
			"role/controller planRound", "role/controller/leader overtaking", "role/node serveMetricNames", "write/host startAudit",
		},
		"it decides which series stay in memory and count as live, and they keep their samples": {
			"store applyDecoded", "store Behind", "store Ended", "store EndReplay", "store ForgetArrivals",
			"store reviewFrom", "store standing", "store setLate",
			"store forgottenEndings", "store newShard", "store over", "write/quota NoteLate",
			"write/quota Save", "write/quota isBehind",
		},
		"it decides when work is done, or in what pieces": {
			"store keepTails", "store/shardfile MergeSpan", "store oldSamples", "store/moves sliceEnd",
			"write/host busyLocked", "write/host fillReply", "write/route armLocked", "write/route deletePiecemeal",
			"write/route expire", "write/route submit",
		},
		"the map's clock overrules one that is behind, and one that is ahead only keeps more": {
			"write/route begin", "write/route latestPresent",
		},
		"it decides only whether a shard is asked to look for an earlier name": {
			"write/route MayFollowRelease",
		},
		"it decides only how computed samples count against a rate": {
			"write/route isRecorded",
		},
	}
}

// A step that cannot be undone must go by cluster.Map's Clock or Floor, which no one machine can move. See journal/one-clock.md.
func TestNoLocalClockDatesAStepThatCannotBeUndone(t *testing.T) {
	var found []string
	require.NoError(t, filepath.WalkDir(".", func(file string, _ fs.DirEntry, err error) error {
		pkg := path.Dir(file)
		isSource := strings.HasSuffix(file, ".go") && !strings.HasSuffix(file, "_test.go")
		if isSource && within(pkg, keepers) && !within("./"+pkg, forTests) {
			for _, name := range functionsThatDate(t, file) {
				found = append(found, pkg+" "+name)
			}
		}
		return err
	}))
	harmless := slices.Concat(slices.Collect(maps.Values(datings()))...)
	for _, function := range found {
		assert.True(t, slices.Contains(harmless, function), "%s makes a date from a time. Use the map's clock, or say in datings why it is harmless.", function)
	}
	for _, function := range harmless {
		assert.True(t, slices.Contains(found, function), "%s makes no date any more. Take it out of datings.", function)
	}
}

func functionsThatDate(t *testing.T, file string) (names []string) {
	parsed, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	for _, decl := range parsed.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && slices.ContainsFunc(slices.Collect(ast.Preorder(f)), makesADate) {
			names = append(names, f.Name.Name)
		}
	}
	return names
}

func makesADate(n ast.Node) bool {
	call, ok := n.(*ast.CallExpr)
	if !ok {
		return false
	}
	method, ok := call.Fun.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	return method.Sel.Name == "FromTime" || (strings.HasPrefix(method.Sel.Name, "Unix") && len(call.Args) == 0)
}
