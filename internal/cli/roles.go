package cli

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller"
	"harborline.example/tidemark/internal/role/gateway"
	"harborline.example/tidemark/internal/role/node"
	"harborline.example/tidemark/internal/tenant"
)

// clusterFlags are the settings of the whole cluster, which its controllers hold.
type clusterFlags struct {
	Retention     *duration `placeholder:"15d" help:"How long a new cluster keeps samples (default 15d; m is minutes). It can raise the retention of an existing cluster. Only the retention command lowers it."`
	RebuildAfter  duration  `default:"3m" help:"How long a node is down before its shards are copied elsewhere. Too low copies at every reboot."`
	Shards        count     `placeholder:"1024" help:"Shards of a new cluster, a power of two (default 1024, or more with over 400 --nodes). It cannot change later, and should be at least the most nodes that there will be."`
	Spread        count     `placeholder:"8" help:"Shards that a metric begins on in a new cluster (default 8, or up to 64 if 15 or more large nodes found it), doubled for a histogram's buckets. A large metric can be widened later."`
	AutoWiden     bool      `default:"true" negatable:"" help:"Move a metric to more shards by itself once it is too large or too hot for its own (the default). Otherwise status names such metrics, and the widen command moves them."`
	DefaultTenant string    `placeholder:"NAME" help:"The tenant of requests that name none, and of older releases' data: as last time, or anonymous."`
	LayoutOf      string    `enum:",0.1.0,0.2.0,0.3.0" default:"" hidden:"" help:"Place a new cluster's series as this release did, to restore the bucket of a cluster that it founded."`
	bucketFlags
}

func (f clusterFlags) layout(nodes int) placement.Layout {
	layout := placement.For(nodes)
	layout.Shards = cmp.Or(int(f.Shards), layout.Shards)
	layout.Spread = min(cmp.Or(int(f.Spread), layout.Spread), layout.Shards)
	return layout.OfRelease(f.LayoutOf)
}

// retention returns 0 if none was given.
func (f clusterFlags) retention() time.Duration {
	if f.Retention == nil {
		return 0
	}
	return time.Duration(*f.Retention)
}

// areFlagsOf reports whether the map's entry for a controller is that of a process with these flags.
func (f clusterFlags) areFlagsOf(c cluster.Member) bool {
	sameLayout := c.ShardsFlag == int(f.Shards) && c.SpreadFlag == int(f.Spread)
	sameBucket := c.BucketFlag == string(f.Bucket) && c.LocalRetentionFlag == f.localRetention()
	return sameLayout && sameBucket && c.RetentionFlag == f.retention().Milliseconds()
}

// flagGiven reports whether a flag stands on the command line itself.
func flagGiven(k *kong.Context, name string) bool {
	return slices.ContainsFunc(k.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name })
}

func (f clusterFlags) check() error {
	if f.Retention != nil && *f.Retention == 0 {
		return fault.Invalid("--retention must be above 0")
	}
	if err := tenant.CheckName(cmp.Or(f.DefaultTenant, cluster.AnonymousTenant)); err != nil {
		return fault.Invalid("--default-tenant: %w", err)
	}
	if err := f.layout(1).Validate(); err != nil {
		return fault.Invalid("%w", err)
	}
	return f.checkBucket()
}

func (f clusterFlags) args() []string {
	args := []string{"--rebuild-after", f.RebuildAfter.String(), "--default-tenant=" + f.DefaultTenant}
	if f.Shards != 0 {
		args = append(args, "--shards", strconv.Itoa(int(f.Shards)))
	}
	if f.Spread != 0 {
		args = append(args, "--spread", strconv.Itoa(int(f.Spread)))
	}
	if !f.AutoWiden {
		args = append(args, "--no-auto-widen")
	}
	if f.Retention != nil {
		args = append(args, "--retention", f.Retention.String())
	}
	if f.LayoutOf != "" {
		args = append(args, "--layout-of", f.LayoutOf)
	}
	return append(args, f.bucketArgs()...)
}

type controllerCmd struct {
	Peers     []address `placeholder:"HOST:PORT" help:"The --cluster-listen addresses of all three controllers. Leave it out for a single one."`
	Nodes     int       `default:"3" help:"How many nodes a new cluster waits for before it is founded."`
	InitUntil time.Time `placeholder:"TIME" help:"Until this time, found a new cluster without waiting for tidemark init. Give it like 2027-01-31T15:04:05Z, at most a day ahead, so that a flag left in place expires."`
	clusterFlags
	memberFlags
	haltFlags
}

func (cmd controllerCmd) Run(c console) error {
	if err := cmd.check(); err != nil {
		return err
	}
	if cmd.Nodes < 1 {
		return fault.Invalid("--nodes must be at least 1")
	}
	defer c.queueLog()()
	ctx, shell, err := cmd.start(c)
	if err != nil {
		return err
	}
	return controller.Run(ctx, shell, controller.Config{
		Peers: addressTexts(cmd.Peers), ExpectNodes: cmd.Nodes, Layout: cmd.layout(cmd.Nodes), Halt: cmd.halt(shell.Logger),
		InitUntil: cmd.InitUntil, ShardsFlag: int(cmd.Shards), SpreadFlag: int(cmd.Spread), DefaultTenant: cmd.DefaultTenant,
		Retention: cmd.retention(), RebuildAfter: time.Duration(cmd.RebuildAfter), AutoWiden: cmd.AutoWiden,
		Bucket: string(cmd.Bucket), LocalRetention: cmd.localRetention(),
	})
}

// joinFlags say how a node or a gateway finds the cluster.
type joinFlags struct {
	Controllers []address `default:"127.0.0.1:9491" placeholder:"HOST:PORT" help:"The controllers' --cluster-listen addresses (default ${default})."`
}

// nodeFlags are those that `up` passes on to its nodes.
type nodeFlags struct {
	DenseAfter  duration `placeholder:"32d" help:"Pack samples densely once they are this old (default 32d). That saves about a fifth of their disk, but long ranges read them several times more slowly."`
	BucketCache size     `placeholder:"4GiB" help:"Disk for each node's cache of samples that are older than --local-retention (default 4GiB). With too little, long ranges read the bucket again and again."`
}

func (f nodeFlags) args() (args []string) {
	if f.DenseAfter != 0 {
		args = append(args, "--dense-after", f.DenseAfter.String())
	}
	if f.BucketCache != 0 {
		args = append(args, "--bucket-cache", strconv.FormatInt(int64(f.BucketCache), 10))
	}
	return args
}

type nodeCmd struct {
	joinFlags
	nodeFlags
	Zone string `placeholder:"NAME" help:"The node's failure domain, such as its machine or rack. A shard's copies go to different zones if there are enough."`
	memberFlags

	TestBackfill        *duration     `hidden:"" help:"For tests of young summaries: backfill only this far."`
	TestCheckpointEvery time.Duration `hidden:"" help:"For tests of damaged files: checkpoint this often."`
	TestKeepManifests   time.Duration `hidden:"" help:"For tests of the bucket: keep a replaced manifest this long."`
	TestBreakpoints     string        `hidden:"" help:"For tests of moves: pause at the moment that a file in this folder names."`
}

func (cmd nodeCmd) Run(c console) error {
	defer c.queueLog()()
	ctx, shell, err := cmd.start(c)
	if err != nil {
		return err
	}
	shell.Zone = cmd.Zone
	cfg := node.Config{Config: shell, Controllers: addressTexts(cmd.Controllers), CheckpointEvery: cmd.TestCheckpointEvery, Breakpoints: cmd.TestBreakpoints}
	cfg.DenseAfter = time.Duration(cmd.DenseAfter)
	cfg.KeepManifestsFor = cmd.TestKeepManifests
	cfg.BucketCache = int64(cmd.BucketCache)
	if cmd.TestBackfill != nil {
		cfg.BackfillLimit = func() time.Duration { return time.Duration(*cmd.TestBackfill) }
	}
	return node.Run(ctx, cfg)
}

// gatewayFlags are those that `up` passes on to its gateways.
type gatewayFlags struct {
	EnableFeature []string `enum:"promql-experimental-functions" placeholder:"NAME" help:"promql-experimental-functions allows those of Prometheus, in queries and rules. Give every gateway the same."`
	NoCache       bool     `hidden:"" help:"For measuring what the result cache earns: keep no results."`
	pairFlags
	ruleFlags
}

type gatewayCmd struct {
	joinFlags
	gatewayFlags
	memberFlags
}

func (cmd gatewayCmd) Run(c console) error {
	defer c.queueLog()()
	ctx, shell, err := cmd.start(c)
	if err != nil {
		return err
	}
	cfg := gateway.Config{Config: shell, Controllers: addressTexts(cmd.Controllers), NoCache: cmd.NoCache, Rules: cmd.rules()}
	cfg.ReplicaLabels = cmd.replicaLabels()
	cfg.ExperimentalFunctions = slices.Contains(cmd.EnableFeature, api.ExperimentalFunctions)
	return gateway.Run(ctx, cfg)
}
