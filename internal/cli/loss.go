package cli

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

const lostDeletions = "Samples that were deleted under 0.2.0, or whose deletion no remaining gateway has on record, can come back"

type acceptLossCmd struct {
	remote
	Yes bool `env:"-" help:"Give the samples up, for good. Without it, the command only counts the shards."`
}

func (cmd acceptLossCmd) Run(c console) error {
	if cmd.Tenant != "" {
		return fault.Invalid("a shard's loss is every tenant's, so leave --tenant out")
	}
	var loss controlapi.Loss
	if _, err := cmd.fetch(c, http.MethodPost, "/api/v1/admin/accept_loss", url.Values{"confirm": {strconv.FormatBool(cmd.Yes)}}, &loss); err != nil {
		return err
	}
	switch {
	case len(loss.Shards) == 0:
		return fault.Invalid("there is no loss to accept, so nothing has changed; a shard that waits for a node which is down counts once that is decommissioned")
	case !loss.Accepted && len(loss.Damage) > 0:
		return fault.Invalid("%d shards wait for objects of the bucket: %s; nothing has changed, so put those back, or add --yes to go on without their samples for good",
			len(loss.Shards), strings.Join(loss.Damage, ", "))
	case !loss.Accepted:
		return fault.Invalid("%d shards wait for acknowledged samples that no running node has; nothing has changed, so bring back the latest disks, or add --yes to go on without those samples for good. %s", len(loss.Shards), lostDeletions)
	}
	return cmd.print(c, loss, func(s *sheet) {
		s.line("%d shards go on from the best copies that are left, or empty. Answers will lack the samples that they have lost.", len(loss.Shards))
		for _, text := range loss.Damage {
			s.line("%s.", text)
		}
		if len(loss.Damage) > 0 {
			s.line("Once they are up, run `tidemark bucket sync --overwrite`, so that they are saved again.")
		}
		s.line("%s.", lostDeletions)
	})
}
