package cli

import (
	"fmt"

	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/fault"
)

type importCmd struct {
	Sources       []string          `arg:"" name:"source" help:"A Prometheus snapshot or data folder, a bucket of Thanos, a tenant's folder of Mimir, or one block: a path, or a URL such as s3://BUCKET/PREFIX?endpoint=http://HOST:PORT. It is only read."`
	Label         map[string]string `placeholder:"NAME=VALUE" help:"A label for every series that lacks it. Give Prometheus' external_labels here, which only Thanos blocks hold. An empty value drops that label of a Thanos block."`
	Only          map[string]string `env:"-" placeholder:"NAME=VALUE" help:"Import only the blocks that have this external label, such as one tenant's of Thanos Receive. An empty value selects those that lack it."`
	KeepLabels    bool              `env:"-" help:"Go on although the cluster has the same targets with more or fewer labels. If those are from the same sender, its history counts twice."`
	TenantFolders bool              `env:"-" help:"Import each folder of the source for the tenant of its name, as a bucket of Mimir or Cortex has them."`
	Restart       bool              `env:"-" help:"Also send what an unfinished run of this import has stored."`
	loadRange
	remote
}

func (cmd importCmd) Run(c console) error {
	if cmd.TenantFolders && cmd.Tenant != "" {
		return fault.Invalid("with --tenant-folders the folders name the tenants, so leave out --tenant")
	}
	return cmd.load(c, func(job *backup.Job) (backup.Loaded, error) {
		job.Restart = cmd.Restart
		job.Only = cmd.Only
		job.KeepLabels = cmd.KeepLabels
		if cmd.TenantFolders {
			return job.ImportTenants(c, cmd.Sources, cmd.Label, cmd.span())
		}
		return job.Import(c, cmd.Sources, cmd.Label, cmd.span())
	})
}

// nameLeftOut warns of each block whose samples an import lacks. Of those that others cover, a bucket has thousands.
func nameLeftOut(c console, all []backup.LeftOut) {
	const mostCovered = 10
	covered := 0
	for _, out := range all {
		if !out.Covered {
			fmt.Fprintln(c.err, printable(fmt.Sprintf("Warning: %s %s. It is left out.", out.Name, out.Why)))
			continue
		}
		covered++
		if covered <= mostCovered {
			fmt.Fprintln(c.err, printable(fmt.Sprintf("%s %s. It is left out.", out.Name, out.Why)))
		}
	}
	if covered > mostCovered {
		fmt.Fprintf(c.err, "So are %d more blocks that others cover. --json names them.\n", covered-mostCovered)
	}
}
