package batch

import (
	"time"

	"harborline.example/tidemark/internal/rpc"
)

// TicketMethod takes nothing to a node, and returns an Entry.Ticket as a uvarint.
var TicketMethod = rpc.Method{Name: "write.ticket", Lane: rpc.Write}

// TicketTerm is for how long a node takes entries with a ticket that it has given.
const TicketTerm = 3 * time.Second
