package batch

import (
	"time"

	"harborline.example/tidemark/internal/rpc"
)

// TicketMethod takes nothing to a node, and returns an Entry.Ticket as a uvarint.
var TicketMethod = rpc.Method{Name: "write.ticket", Lane: rpc.Write}

// TicketTerm is for how long a node takes entries with a ticket that it has given.
const TicketTerm = 3 * time.Second

// TicketExpired is the Outcome.Cause of an entry that has come later than that. Gateways of other releases compare the text.
const TicketExpired = "the entry was too long on its way"
