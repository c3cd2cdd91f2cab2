package internal_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	prefix = "harborline.example/tidemark/internal/"

	gatewayReads = "./read/gateway"
	sharedReads  = "./read/shared"
	nodeReads    = "./read/node"
	// The features that entries reach. ./store/remote is one more, and works on files.
	storeFeatures = "./store/pairs ./store/claims ./store/evidence ./store/moves ./store/legacy ./store/exemplars ./store/descriptions"
	forTests      = "./wire/wiretest ./store/storetest ./store/tile/tiletest ./write/routetest ./write/sim ./read/corpus ./read/oracle ./bench/benchtest ./bucket/object/objecttest ./bubble ./knownbug ./suite"
)

// imports returns what each package under internal/ imports, tests aside, with our own packages' prefix cut off.
func imports(t *testing.T) map[string][]string {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	require.NoError(t, err)
	all := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(out), prefix, "./")) {
		fields := strings.Fields(line)
		all[fields[0]] = fields[1:]
	}
	return all
}

// within reports whether pkg is one of the space-separated folders, or below one.
func within(pkg, folders string) bool {
	return slices.ContainsFunc(strings.Fields(folders), func(f string) bool { return strings.HasPrefix(pkg+"/", f+"/") })
}

func TestImportsRunOneWay(t *testing.T) {
	all := imports(t)
	for _, rule := range []struct{ these, mayNotImport, why string }{
		{"./wire ./lane ./memory ./level ./fault ./rpc ./pulse ./sched ./yield", "./cluster ./store ./read ./write ./plan ./backup ./api ./web ./role ./cli ./bench", "the base knows nothing of the rest"},
		{"./cluster ./store ./read ./write ./plan", "./backup ./api ./web ./role ./cli ./bench", "roles assemble the parts, never the reverse"},
		{"./inspect", "os net ./rpc ./store ./api ./role ./cli", "nodes and gateways both use it, and bring their own I/O"},
		{"./api ./web ./backup", "./role", "roles assemble the parts, never the reverse"},
		{"./api ./web ./backup ./role", "./cli ./bench", "flags belong to the command line"},
		{"./rules", "./store ./write ./cluster ./rpc ./read/gateway ./read/node ./role ./cli ./bench", "rules reach the cluster through interfaces"},
		{"./batch", "./store ./read ./write ./plan", "a log entry lies below those who write and apply it"},
		{"./plan", "./read", "reads follow the plan, never the reverse"},
		{"./store", "./read ./plan ./write", "the store knows log entries, and not who reads or replicates them"},
		{storeFeatures + " ./store/remote ./store/objects", "./store/head ./store/labelpool ./store/tile", "a feature does not know how series and strips are laid out"},
		{storeFeatures, "os net syscall ./store/remote ./store/objects", "the result of an entry depends on nothing but the log"},
		{"./store/remote ./store/objects ./store/shardfile", "./store/claims ./store/moves ./store/legacy", "files know nothing of who wrote their samples"},
		{"./write", "./read ./plan", "a write does no work per summary or query"},
		{"./read", "./write/host ./write/replica ./write/wal ./write/route ./plan/planner ./cluster/member", "reads get leases and plans through interfaces"},
		{gatewayReads + " ./write/route ./backup ./role/gateway ./role/controller", "./store", "only nodes hold samples"},
		{gatewayReads, nodeReads, "a gateway and a node share only what they send each other"},
		{nodeReads, gatewayReads, "a gateway and a node share only what they send each other"},
		{sharedReads, gatewayReads + " " + nodeReads, "what both sides share belongs to neither"},
		{"./bench/check ./bench/oracle ./bench/world ./bench/estate", "./store ./read ./write ./plan", "the checker shares no code with what it checks"},
		{"./write/replica ./plan/adopt ./plan/planner ./cluster/assign ./cluster/fence ./cluster/roll ./cluster/widen ./role/controller/leader ./read/shared/split ./sched ./rules/alert ./rules/schedule", "os net syscall ./rpc", "protocol logic has no I/O"},
	} {
		checked := 0
		for pkg, imported := range all {
			if !within(pkg, rule.these) {
				continue
			}
			checked++
			for _, other := range imported {
				require.False(t, within(other, rule.mayNotImport), "%s imports %s, but %s", pkg, other, rule.why)
			}
		}
		require.GreaterOrEqual(t, checked, len(strings.Fields(rule.these)), "a package of %q has gone", rule.these)
	}
}

func TestEveryReadPackageHasASide(t *testing.T) {
	for pkg := range imports(t) {
		require.True(t, !strings.HasPrefix(pkg, "./read/") || within(pkg, strings.Join([]string{gatewayReads, nodeReads, sharedReads, forTests}, " ")), pkg)
	}
}

func TestOnlyTestsImportWhatIsForTests(t *testing.T) {
	for pkg, imported := range imports(t) {
		for _, other := range imported {
			require.False(t, within(other, forTests) && !within(pkg, forTests), "%s imports %s", pkg, other)
		}
	}
}
