// Command tidemark-bench drives the Harborline workload against any system that takes remote write and answers PromQL.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	Run      runCommand      `cmd:"" help:"Load history into a running system, time queries under live writes, and check the answers."`
	Compare  compareCommand  `cmd:"" help:"Start each given system in turn, run the same workload, and print them side by side."`
	Survey   surveyCommand   `cmd:"" help:"Time every feature of each given system, small and ten times larger, and check the answers."`
	Storm    stormCommand    `cmd:"" help:"Add a miss storm to the load on a running Tidemark, and watch the plan and the controller."`
	Adapt    adaptCommand    `cmd:"" help:"Time how soon a running Tidemark under load answers new panels from summaries."`
	Chaos    chaosCommand    `cmd:"" help:"Start a Tidemark cluster, make it fail under load, and check each promise."`
	HalfPush halfPushCommand `cmd:"" help:"Start a cluster of many nodes, and kill its controller in the middle of a push."`
	Epochs   epochsCommand   `cmd:"" help:"Time plan versions and a failover on a running Tidemark, and measure what its members cost."`
	Merge    mergeCommand    `cmd:"" help:"Combine the reports of a run's parts."`
	Blocks   blocksCommand   `cmd:"" help:"Write the past of the workload estate as Prometheus blocks, to time imports with."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands{}, kong.Name("tidemark-bench"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("A seeded, open-loop benchmark for systems that take remote write and answer PromQL."))
	parsed.FatalIfErrorf(parsed.Run())
}

// outputFlags say where results go, besides the tables on standard output.
type outputFlags struct {
	JSON string `name:"json" type:"path" placeholder:"FILE" help:"Also write the results to this file."`
}

func (f outputFlags) save(results any) error {
	if f.JSON == "" {
		return nil
	}
	data, err := json.Marshal(results)
	if err != nil {
		return err
	}
	return os.WriteFile(f.JSON, append(data, '\n'), 0o644)
}
