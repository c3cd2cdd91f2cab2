// Package cli is the tidemark command line. It owns every flag and all that is printed; the roles that it starts
// take plain structs.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/alecthomas/kong"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/process"
)

// The exit codes.
const (
	exitOK          = 0
	exitFailed      = 1
	exitUsage       = 2 // a bad flag, query or token
	exitUnavailable = 3 // the cluster cannot be reached, refuses for now, or is degraded
)

const description = `A Prometheus-compatible metrics cluster that picks its own summaries.

Start with "tidemark up --demo". Every flag can also be set in the environment. Exit codes: 0 success, 1 failure, ` +
	`2 a bad flag, query or token, 3 the cluster is unreachable or degraded.`

//nolint:staticcheck // kong takes a tag more than once
type commands struct {
	Up         upCmd         `cmd:"" group:"Run" help:"Run a whole cluster on this machine, one process per member."`
	Controller controllerCmd `cmd:"" set:"data=tidemark-controller" set:"listen=127.0.0.1:9490" set:"cluster_listen=127.0.0.1:9491" group:"Run" help:"Run a controller, which decides the plan and the shard map."`
	Node       nodeCmd       `cmd:"" set:"data=tidemark-node" set:"listen=127.0.0.1:9390" set:"cluster_listen=127.0.0.1:9391" group:"Run" help:"Run a node, which stores samples and keeps summaries."`
	Gateway    gatewayCmd    `cmd:"" set:"data=tidemark-gateway" set:"listen=127.0.0.1:9290" set:"cluster_listen=127.0.0.1:9289" group:"Run" help:"Run a gateway, which takes writes and queries."`

	Init         initCmd         `cmd:"" group:"Operate" help:"Found a new cluster from the members that have been started. Run it once; up does not need it."`
	Status       statusCmd       `cmd:"" group:"Operate" help:"Show the members and the health of the shards."`
	Plan         planCmd         `cmd:"" group:"Operate" help:"Show the summaries, what they cost and save, and why the plan changed; or steer it."`
	Query        queryCmd        `cmd:"" group:"Operate" help:"Run a PromQL query."`
	Explain      explainCmd      `cmd:"" group:"Operate" help:"Say which summary would answer a query, or why none does."`
	Queries      queriesCmd      `cmd:"" group:"Operate" help:"List the running and the recent costly queries of all gateways, or cancel or block one."`
	Rules        rulesCmd        `cmd:"" group:"Operate" help:"Load, list and delete recording and alerting rules, or run them over the past."`
	Cardinality  cardinalityCmd  `cmd:"" group:"Operate" help:"Show the metrics, jobs and labels with the most series, and those that grow fastest."`
	Tenants      tenantsCmd      `cmd:"" group:"Operate" help:"Show what each tenant costs, set its quota, or find what it never reads."`
	Drop         dropCmd         `cmd:"" group:"Operate" help:"Discard a runaway's series at the gateways, with no change to its senders."`
	Widen        widenCmd        `cmd:"" group:"Operate" help:"Move a large or hot metric to more shards, while it is written and read."`
	Decommission decommissionCmd `cmd:"" group:"Operate" help:"Move all data off a member and take it out of the cluster."`
	AcceptLoss   acceptLossCmd   `cmd:"" group:"Operate" help:"Show the shards that wait for disks which are gone, and with --yes let them go on without those samples."`
	Retention    retentionCmd    `cmd:"" group:"Operate" help:"Show or change how long samples are kept. A lower retention can be undone for a day."`
	Delete       deleteCmd       `cmd:"" group:"Operate" help:"Show which series match, and with --yes delete their samples."`
	Bucket       bucketCmd       `cmd:"" group:"Operate" help:"Show how far the continuous backup is complete, or bring it up to now."`
	Backup       backupCmd       `cmd:"" group:"Operate" help:"Copy every sample into a folder, while the cluster runs."`
	Restore      restoreCmd      `cmd:"" group:"Operate" help:"Load a bucket into a new cluster, or a folder into any cluster. It is safe to run again."`
	Import       importCmd       `cmd:"" group:"Operate" help:"Write Prometheus blocks into the cluster. It is safe to run again."`
	Roll         rollCmd         `cmd:"" group:"Operate" help:"Restart all nodes with a command of yours, in waves that share no shard."`
	Upgrade      upgradeCmd      `cmd:"" group:"Operate" help:"Show which release each member runs, or finalize an upgrade."`
	Version      versionCmd      `cmd:"" group:"Operate" help:"Print the version."`
}

// console is what a command runs in. Its context ends at SIGINT or SIGTERM.
type console struct {
	context.Context
	out, err io.Writer
}

// Main runs the command line and returns its exit code.
func Main(args []string, stdout, stderr io.Writer) int {
	tidyEnvironment()
	helped := false
	parser := kong.Must(&commands{}, kong.Name("tidemark"), kong.Description(description), kong.Writers(stdout, stderr),
		kong.Exit(func(int) { helped = true }), kong.DefaultEnvars("TIDEMARK"), kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))
	command, err := parser.Parse(withAliases(args))
	if helped {
		return exitOK
	} else if err != nil {
		fmt.Fprintf(stderr, "tidemark: %v (see --help)\n", err)
		return exitUsage
	}
	ctx, release := process.UntilSignal()
	defer release()
	if err = command.Run(console{ctx, stdout, stderr}); err == nil {
		return exitOK
	}
	fmt.Fprintf(stderr, "tidemark: %s\n", printable(err.Error()))
	switch {
	case fault.KindOf(err) == fault.KindInvalid:
		return exitUsage
	case fault.KindOf(err) == fault.KindRefused || errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	}
	return exitFailed
}

// withAliases rewrites the other usual ways to ask for help or for the version.
func withAliases(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		return slices.Concat([]string{"version"}, args[1:])
	}
	return args
}

type versionCmd struct {
	JSON bool `help:"Print JSON instead of text."`
}

func (cmd versionCmd) Run(c console) error {
	version, revision := process.Build()
	platform := runtime.GOOS + "/" + runtime.GOARCH
	if cmd.JSON {
		return json.NewEncoder(c.out).Encode(map[string]string{"version": version, "revision": revision, "go": runtime.Version(), "platform": platform})
	}
	_, err := fmt.Fprintf(c.out, "tidemark %s (revision %s, %s, %s)\n", version, revision, runtime.Version(), platform)
	return err
}
